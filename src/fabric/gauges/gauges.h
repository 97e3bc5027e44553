// What a program has measured. It lies in a mapped file, so that it survives SIGKILL, adds up over
// restarts, and can be read without the program's help.
#pragma once

#include "fabric/gauges/histogram.h"
#include "fabric/shared_file.h"
#include "pod/world.h"

namespace tenure::fabric {

// Large: never put one on the stack.
struct Gauges {
  Counter version;
  Counter starts;
  Counter started_unix_ns;  // The last start. A reboot resets `starts`, but changes this too.

  // Of both programs.
  Counter links;  // Open now, of both kinds. Stale while the program is dead.
  Counter ring_links;
  Counter links_opened;
  Counter strangers_refused;  // Failed handshakes, and forged or replayed frames and signals.
  Counter frames_dropped;     // For a full queue, for their age or for want of a link.
  Counter bytes_sent;
  Counter sleeps;

  // Of a memory host, by its own count.
  Counter requests_served;
  Counter remote_accessors;  // Now.
  Counter max_remote_accessors;
  Counter permission_changes;
  Counter stale_writes_refused;
  Counter evictions;
  Counter disk_failing;  // 1 or 0.
  Counter sync_ns;       // This and the next four are as in memory::DiskState.
  Counter free_bytes;
  Counter history_bytes;
  Counter growth_bytes_per_day;
  Counter archived_bytes;
  Counter archive_failing;  // 1 or 0.

  // Of a process.
  Counter requests_posted;
  Counter messages_sent;
  Counter signals_sent;
  Counter memory_protocol;  // That of its own memory host, if it was refused. Otherwise 0.
  Counter& count_of(pod::Event event) { return events.at(static_cast<size_t>(event)); }
  const Counter& count_of(pod::Event event) const { return events.at(static_cast<size_t>(event)); }
  std::array<Counter, 32> events;
  Histogram memory_op;  // From posting a request until the Node has the reply.
  Histogram message;    // From sending until the Node has it, if both are on one machine.
  Histogram commit;     // From posting a record until a majority has it.
  Histogram pulse_gap;  // From one pulse to the next. The pulse thread writes it.
  // By group: the highest ballot that this process has taken, or 0.
  std::array<Counter, 1 << 16> ballots;
};

class GaugeFile {
 public:
  // For the program itself. It carries on from the file, unless that is missing or not valid. With
  // an empty path, or if no file can be had, the gauges are private.
  static Result<GaugeFile> keep(const std::filesystem::path& path, size_t most_groups = 0);
  // For onlookers, who see every change from then on.
  static Result<GaugeFile> open(const std::filesystem::path& path);

  // For the program itself. If its file has been deleted, as by logind at a logout, the gauges move
  // into a new one as soon as the folder is back. They keep their values and their addresses.
  void keep_in_place() const;

  Gauges& operator*() const { return memory_.as<Gauges>(); }
  Gauges* operator->() const { return &**this; }

 private:
  explicit GaugeFile(Mapping memory) : memory_(std::move(memory)) {}

  Mapping memory_;
  std::filesystem::path own_path_;  // Empty for an onlooker.
  size_t used_bytes_ = 0;
};

}  // namespace tenure::fabric
