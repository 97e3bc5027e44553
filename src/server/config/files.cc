#include "server/config/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/descriptor.h"

namespace tenure::server {
namespace {

constexpr size_t kMaxFileBytes = 16 << 20;

Result<> sync_name_of(const Path& path) {
  const Path parent = path.has_parent_path() ? path.parent_path() : ".";
  const Descriptor folder(::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // Some folders may be written and not read, and some file systems sync none.
  if (folder ? ::fsync(folder.get()) == 0 || errno == EINVAL : errno == EACCES) return {};
  return fail("cannot sync {}: {}", parent.string(), last_error());
}

}  // namespace

Result<std::string> read_file(const Path& file, Readers readers) {
  const Descriptor source(::open(file.c_str(), O_RDONLY | O_CLOEXEC));
  if (!source) return fail("cannot read {}: {}", file.string(), last_error());

  struct stat status {};
  if (readers == Readers::kOwner && ::fstat(source.get(), &status) == 0 &&
      (status.st_mode & 077) != 0) {
    return fail("{0} holds secrets but is open to other users; run: chmod 600 {0}", file.string());
  }
  std::string text;
  char block[16 << 10];
  while (text.size() <= kMaxFileBytes) {
    const ssize_t count = ::read(source.get(), block, sizeof block);
    if (count == 0) return text;
    if (count < 0) return fail("cannot read {}: {}", file.string(), last_error());
    text.append(block, count);
  }
  return fail("{} is over {} MiB, so it cannot be the right file", file.string(),
              kMaxFileBytes >> 20);
}

Result<std::string> read_text(const Path& file, Readers readers) {
  return read_file(file, readers).and_then([&](const std::string& bytes) {
    return as_text(bytes, file);
  });
}

Result<std::string> as_text(std::string_view bytes, const Path& file) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (bytes.find('\0') != bytes.npos) {
    return fail("{} is binary or UTF-16; save it as UTF-8 text", file.string());
  }
  return std::string(bytes.substr(bytes.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0));
}

Result<> write_file(const Path& file, std::string_view text, Readers readers) {
  if (auto made = make_folder(file.parent_path()); !made) return made;
  return replace_file(file, text, readers);
}

Result<> replace_file(const Path& file, std::string_view text, Readers readers) {
  return replace_file(
      file, [&](const Path&) { return std::string(text); }, readers);
}

Result<> replace_file(const Path& file, const std::function<std::string(const Path&)>& text_of,
                      Readers readers) {
  std::string draft = file.string() + ".XXXXXX";
  const Descriptor out(::mkostemp(draft.data(), O_CLOEXEC));
  bool ok = out && (readers == Readers::kOwner || ::fchmod(out.get(), 0644) == 0);
  const std::string whole = ok ? text_of(draft) : "";
  for (std::string_view text = whole; ok && !text.empty();) {
    const ssize_t count = ::write(out.get(), text.data(), text.size());
    ok = count > 0;
    if (ok) text.remove_prefix(count);
  }
  ok = ok && ::fsync(out.get()) == 0;
  if (ok && ::rename(draft.c_str(), file.c_str()) == 0) return sync_name_of(file);
  const std::string why = last_error();
  ::unlink(draft.c_str());
  return fail("cannot write {}: {}", file.string(), why);
}

Result<> overwrite_file(const Path& file, std::string_view text) {
  std::error_code ignored;
  const bool is_new = !std::filesystem::exists(file, ignored);
  const Descriptor out(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (out && ::write(out.get(), text.data(), text.size()) == std::ssize(text) &&
      ::ftruncate(out.get(), std::ssize(text)) == 0 && ::fdatasync(out.get()) == 0) {
    return is_new ? sync_name_of(file) : Result<>();
  }
  const std::string why = last_error();
  if (::unlink(file.c_str()) == 0) std::ignore = sync_name_of(file);
  return fail("cannot write {}: {}", file.string(), why);
}

Result<> make_folder(const Path& folder) {
  std::error_code error;
  if (!folder.has_relative_path() || std::filesystem::is_directory(folder, error)) return {};
  return make_folder(folder.parent_path()).and_then([&] { return make_one_folder(folder); });
}

Result<> make_one_folder(const Path& folder) {
  std::error_code error;
  if (std::filesystem::is_directory(folder, error)) return {};
  std::filesystem::create_directory(folder, error);
  if (error) return fail("cannot make {}: {}", folder.string(), error.message());
  return sync_name_of(folder);
}

Result<> make_private_folder(const Path& folder) {
  if (auto made = make_folder(folder); !made) return made;
  struct stat status {};
  if (::lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
      status.st_uid == ::geteuid() && ::chmod(folder.c_str(), 0700) == 0) {
    return {};
  }
  return fail("{} must be a folder of this user's own; run as its owner, or have it removed",
              folder.string());
}

}  // namespace tenure::server
