#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <boost/icl/interval_set.hpp>

#include "fabric/disk/change.h"

namespace tenure::disk {

// Of a log's bytes.
using Range = boost::icl::right_open_interval<uint64_t>;
using Ranges = boost::icl::interval_set<uint64_t, std::less, Range>;

// All of a memory but the contents of its logs. It does not grow with history.
class Image {
 public:
  struct Entry {
    memory::Key highest_key;
    std::array<Bytes, 2> buffers;
    uint64_t log_bytes = 0;
    // What is read from the archive, and not from the log's file. A write takes its bytes out.
    Ranges archived;
  };

  const absl::flat_hash_map<memory::Space, Entry>& spaces() const { return spaces_; }
  uint64_t history_bytes() const;
  uint64_t archived_bytes() const;
  const Entry* find(memory::Space space) const;
  // Of every space. Valid until the next change.
  std::vector<ByteView> buffers() const;

  // A change to a space beyond kMaxSpaces, which only a forged file holds, is passed over.
  void apply(const Change& change);
  // Makes a log at least this long.
  void extend_log(memory::Space space, uint64_t bytes);

  // The changes that make these keys, buffers and archived ranges out of nothing.
  Bytes snapshot() const;

 private:
  Entry* find_or_add(memory::Space space);

  absl::flat_hash_map<memory::Space, Entry> spaces_;
};

}  // namespace tenure::disk
