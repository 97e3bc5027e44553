#include "fabric/disk/file_store.h"
#include "fabric/disk/inspection.h"
#include "fabric/disk/witness.h"

namespace tenure::disk {
namespace {

Result<> check_blank(const std::filesystem::path& dir) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(dir, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename() == "lost+found") continue;
    return fail("{} is not empty; format another directory, or empty this one if it is not needed",
                dir.string());
  }
  if (error) return fail("cannot list {}: {}", dir.string(), error.message());
  return {};
}

}  // namespace

Result<> format(const Site& site, Incarnation incarnation, std::span<const memory::Write> writes,
                ByteView synced_logs) {
  if (!site.witness.empty()) TENURE_DISK_TRY(check_apart(site));
  const Result<File> lock = lock_directory(site.dir);
  if (!lock) return tl::unexpected(lock.error());
  if (synced_logs.empty()) TENURE_DISK_TRY(check_blank(site.dir));

  if (!site.witness.empty()) {
    const Result<std::unique_ptr<Witness>> witness = Witness::open(site);
    if (!witness) return tl::unexpected(witness.error());
    TENURE_DISK_TRY((*witness)->start(incarnation));
  }
  Bytes changes(synced_logs);
  for (const memory::Write& write : writes) append_write(changes, write.to, write.data);
  const memory::Identity identity{.incarnation = incarnation, .origin = memory::Origin::kKept};
  TENURE_DISK_TRY(Journal::create(site, identity, memory::Mark(0), /*complete=*/true, changes));
  return {};
}

}  // namespace tenure::disk
