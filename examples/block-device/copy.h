#pragma once

#include <tenure/replica.h>

#include <filesystem>
#include <optional>
#include <string>

#include "config.h"
#include "fill.h"
#include "wire.h"

namespace block {

// One server's copy of one volume, which does the library's jobs for it. It knows nothing of the
// pod, and asks another daemon only before it deletes its file. One thread at a time may use it.
//
// A write or a query is a gateway's Header followed by its data, and so is the result.
class Copy {
 public:
  struct Result {
    std::string data;
    bool is_last = false;  // Of the pieces of a fill.
  };

  // It has no file until the library gives it a stamp.
  Copy(const Config& config, const Volume& volume, const std::filesystem::path& folder);

  tenure_stamp stamp() const;
  // Returns once the job is synced. If it throws, the copy must be given no other.
  Result carry_out(const tenure_action& job);

 private:
  // A copy that is being filled keeps its label until it is whole.
  struct Filling {
    Fill fill;
    Writer writer;                       // The volume's, at this place among the writes.
    uint64_t token = 0;                  // That of the primary, and so of those writes.
    std::optional<VolumeFile> new_file;  // Empty: the old file is filled in place.
  };

  std::string write(const tenure_stamp& stamp, std::string_view request);
  void write_while_filled(std::string_view request);
  std::string read(std::string_view request);
  void begin_empty(const tenure_stamp& stamp);
  void erase(uint32_t primary);
  bool has_writes_beyond(const Source& source) const;
  std::filesystem::path mark() const;
  void spare();
  void begin_fill(const Source& source);
  std::string apply_piece(const tenure_action& job);
  void take_stamp(const tenure_stamp& stamp);
  void store_label();
  void replace_file(VolumeFile new_file);
  void give_up_fill();
  std::string reply(Kind kind, std::string_view data = {}) const;
  VolumeFile& file();
  VolumeFile& file_of_fill();

  const Config& config_;
  const Volume& volume_;
  const std::filesystem::path path_;
  const std::filesystem::path new_path_;
  std::optional<VolumeFile> file_;
  Label label_;            // It is blank if there is no file, or that is short.
  bool is_short_ = false;  // The file has a label, and lacks a part of the volume.
  History history_;
  uint64_t inherited_ = 0;  // The count of writes when the label got its present token.
  // A connection may have noted the label's writer as it opened. No crash may then change the
  // volume's bytes and leave that value, so the next write makes its label durable first.
  bool may_be_noted_ = true;
  std::optional<Filling> filling_;
};

}  // namespace block
