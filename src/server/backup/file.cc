#include "server/backup/file.h"

#include <unistd.h>

#include "fabric/disk/label.h"

namespace tenure::backup {
namespace {

constexpr ByteView kMagic = "tenure:B";
constexpr uint32_t kFormatVersion = 1;
constexpr uint64_t kHeadBytes = 16;
constexpr uint64_t kFrameHeadBytes = 12;
constexpr uint64_t kMaxPartBytes = 2 * uint64_t{memory::kMaxOpBytes};

// The entries are as they lay in the memories, so the version of those files counts too.
Bytes make_head() {
  Bytes head(kMagic);
  put_fixed(head, kFormatVersion);
  put_fixed(head, disk::kFormatVersion);
  return head;
}

Result<> check_head(const server::Path& path, ByteView head) {
  if (head == make_head()) return {};
  if (head.size() < kHeadBytes || !head.starts_with(kMagic)) {
    return fail("{} is not a backup; `tenure backup` makes one", path.string());
  }
  Reader in(head.substr(kMagic.size()));
  const auto version = in.fixed<uint32_t>();
  return fail(
      "{} has version {}.{}, but this program reads version {}.{}; use the release that wrote it",
      path.string(), version, in.fixed<uint32_t>(), kFormatVersion, disk::kFormatVersion);
}

}  // namespace

Result<std::unique_ptr<Writer>> Writer::open(server::Path path) {
  path = std::filesystem::absolute(path);
  std::error_code ignored;
  if (exists(path, ignored) && !is_regular_file(path, ignored)) {
    return fail("{} is not a plain file; name the file to write", path.string());
  }
  auto file = disk::File::open(fmt::format("{}.{}.partial", path.string(), ::getpid()),
                               O_WRONLY | O_CREAT | O_TRUNC);
  if (!file) return tl::unexpected(file.error());
  std::unique_ptr<Writer> writer(new Writer(std::move(path), *std::move(file)));
  writer->bytes_ = kHeadBytes;
  return writer->file_.write(0, make_head()).map([&] { return std::move(writer); });
}

Writer::~Writer() {
  std::error_code ignored;
  if (file_.path() != path_) std::filesystem::remove(file_.path(), ignored);
}

Result<> Writer::append(const Part& part) {
  const Bytes body = encode(part);
  checksum_ = checksum(body, checksum_);
  Bytes frame;
  put_fixed(frame, checksum_);
  put_fixed(frame, static_cast<uint32_t>(body.size()));
  frame += body;
  return file_.write(std::exchange(bytes_, bytes_ + frame.size()), frame);
}

Result<> Writer::finish() {
  return file_.sync_data().and_then([&] { return file_.rename(path_); }).and_then([&] {
    return disk::sync_directory(path_.parent_path());
  });
}

Result<> read_parts(const server::Path& path, const std::function<Result<>(Part&)>& visit) {
  const auto file = disk::File::open(path, O_RDONLY);
  if (!file) return tl::unexpected(file.error());
  TENURE_DISK_TRY(file->read(0, kHeadBytes).and_then([&](const Bytes& head) {
    return check_head(path, head);
  }));

  uint64_t sum = 0;
  for (uint64_t offset = kHeadBytes;;) {
    const Result<Bytes> head = file->read(offset, kFrameHeadBytes);
    if (!head) return tl::unexpected(head.error());
    Reader in(*head);
    const auto expected = in.fixed<uint64_t>();
    const uint64_t size = in.fixed<uint32_t>();
    const Result<Bytes> body = file->read(offset + kFrameHeadBytes, std::min(size, kMaxPartBytes));
    if (!body) return tl::unexpected(body.error());

    sum = checksum(*body, sum);
    std::optional<Part> part = in.ok() && sum == expected ? decode<Part>(*body) : std::nullopt;
    const uint64_t end = offset + kFrameHeadBytes + size;
    const bool is_last = part && std::holds_alternative<Closing>(*part);
    if (!part || std::holds_alternative<Opening>(*part) != (offset == kHeadBytes) ||
        end > file->size() || (is_last && end != file->size())) {
      return fail("{} is damaged or cut short after byte {}; use another copy", path.string(),
                  offset);
    }
    TENURE_DISK_TRY(visit(*part));
    if (is_last) return {};
    offset = end;
  }
}

}  // namespace tenure::backup
