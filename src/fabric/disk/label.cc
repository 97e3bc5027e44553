#include "fabric/disk/label.h"

#include "base/check.h"

namespace tenure::disk {
namespace {

constexpr uint64_t kCheckedBytes = kLabelBytes - sizeof(uint64_t);

}  // namespace

Bytes make_label(const Site& site, ByteView magic, ByteView body) {
  Bytes label(magic);
  put_fixed(label, kFormatVersion);
  put_fixed(label, site.server.value);
  put_fixed(label, site.pod.value);
  put_fixed(label, static_cast<uint16_t>(body.size()));
  label += body;
  TENURE_CHECK(label.size() <= kCheckedBytes);
  label.resize(kCheckedBytes);
  put_fixed(label, checksum(label, 0));
  return label;
}

Result<std::optional<Bytes>> read_label_bytes(const Site& site, ByteView magic, const File& file) {
  const Result<Bytes> label = file.read(0, kLabelBytes);
  if (!label) return tl::unexpected(label.error());
  Reader whole(*label);
  const ByteView checked = whole.take(kCheckedBytes);
  if (whole.fixed<uint64_t>() != checksum(checked, 0) || !whole.ok()) return std::nullopt;

  Reader in(checked);
  if (in.take(magic.size()) != magic) return std::nullopt;
  if (const auto version = in.fixed<uint32_t>(); !is_readable(version)) {
    return fail(
        "{} has format version {}, and this program reads versions {} to {}; run the one that "
        "wrote it",
        file.path().string(), version, kOldestFormatVersion, kFormatVersion);
  }
  const ServerId server(in.fixed<uint32_t>());
  const PodId pod(in.fixed<uint64_t>());
  if (pod != site.pod || server != site.server) {
    return fail(
        "{} belongs to server {} of pod {:016x}, not to server {} of pod {:016x}; correct "
        "the path in the configuration, or remove what is no longer needed",
        file.path().string(), server, pod, site.server, site.pod);
  }
  return Bytes(in.take(in.fixed<uint16_t>()));
}

}  // namespace tenure::disk
