#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "label.h"

namespace block {

// A file with a label and a volume's bytes. If the disk fails it ends the program, which the pod
// and the other daemons know how to handle.
class VolumeFile {
 public:
  // Empty if there is no such file. What it then reads is what the disk has.
  static std::optional<VolumeFile> open(const std::filesystem::path& path);
  // A blank one, in place of any other. Throws if the disk has no room for it.
  static VolumeFile create(const std::filesystem::path& path, uint64_t bytes);
  VolumeFile(VolumeFile&& other) noexcept { *this = std::move(other); }
  VolumeFile& operator=(VolumeFile&& other) noexcept;
  ~VolumeFile();

  uint64_t bytes() const;          // Of the volume, as far as the file has them.
  void make_room(uint64_t bytes);  // Throws if the disk has none.
  Label read_label() const;
  std::string read(uint64_t offset, uint32_t length) const;

  // A power cut may keep any part of what these two have written since the last sync.
  void write_label(const Label& label);
  void write(uint64_t offset, std::string_view data);
  void sync();

  // These three are durable when they return.
  void rename(const std::filesystem::path& path);
  std::filesystem::path link_beside(const std::string& ending) const;  // Returns the second name.
  void remove();

 private:
  VolumeFile(std::filesystem::path path, int file) : path_(std::move(path)), file_(file) {}
  void sync_folder() const;
  void check(bool succeeded) const;

  std::filesystem::path path_;
  int file_ = -1;
};

}  // namespace block
