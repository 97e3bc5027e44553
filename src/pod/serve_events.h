// The events of one response of the Serve stream.
#pragma once

#include <array>
#include <string_view>

#include "base/serve_event_kind.h"
#include "pod/calls.h"

namespace tenure::pod {

struct ServeEvent {
  using Kind = ServeEventKind;

  Kind kind{};
  uint32_t shard = 0;
  Epoch token;
  CandidatesAnswer set;
  ServerId server;
  uint64_t id = 0;
  std::string_view reason;  // A constant.
  Duration within{};
  uint64_t number = 0;
};

// The fields that only some kinds of event have.
struct ServeDetails {
  ServerId server;
  uint64_t id = 0;
  std::string_view reason;
  Duration within{};
};

// A failover has millions of events, so they are kept as ServeEvent.Columns of proto/tenure.proto
// has them, and the API only copies their bytes.
class ServeEvents {
 public:
  // Numbered as that message's fields, less one. Each is a sequence of varints.
  enum Column : uint8_t {
    kShards,
    kTokens,
    kVersions,
    kBorns,
    kIds,
    kSizes,
    kServers,
    kHomeSizes,
    kHomes,
    kAreNew,
    kColumns
  };

  // The first event gets the number after this one.
  explicit ServeEvents(uint64_t last_number = 0) : last_number_(last_number) {}

  bool empty() const { return count_ == 0; }
  size_t size() const { return count_; }
  uint64_t last_number() const { return last_number_; }
  void add(ServeEvent::Kind kind, uint32_t shard, Epoch token, const CandidatesAnswer& set,
           const ServeDetails& details = {});
  void add(ServeEvent::Kind kind, const ServeDetails& details = {}) {
    add(kind, 0, Epoch(), {}, details);
  }

  // A run is one event, and then those that differ from it only in what the columns say.
  size_t runs() const { return runs_.size(); }
  const ServeEvent& first_of(size_t run) const { return runs_[run].first; }
  ByteView column_of(size_t run, Column column) const;

  std::vector<ServeEvent> unpacked() const;

 private:
  using Offsets = std::array<uint32_t, kColumns>;
  struct Run {
    ServeEvent first;
    Offsets starts;
  };

  void make_room();
  void add_to_columns(uint32_t shard, Epoch token, const CandidatesAnswer& set, uint64_t id);

  std::vector<Run> runs_;
  std::array<Bytes, kColumns> columns_;  // Each has room beyond its end.
  Offsets ends_{};
  size_t room_ = 0;  // Every column can take so many more events.
  size_t count_ = 0;
  uint64_t last_number_;
};

}  // namespace tenure::pod
