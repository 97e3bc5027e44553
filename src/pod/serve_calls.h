// The Serve stream of proto/tenure.proto in plain structs. That file says what each field means.
#pragma once

#include "pod/calls.h"
#include "pod/serve_events.h"

namespace tenure::pod {

// A response has at most so many events, and a larger request is handed over in parts of this size.
inline constexpr size_t kMostServeEntries = 1 << 12;

struct ServeCall {
  ServerId server;
  Duration ttl{};
  Bytes resume;
  uint64_t last_id = 0;
  uint64_t nonce = 0;
  bool keeps_sets = false;
};

struct ServeRequest {
  struct Tenure {
    uint32_t shard = 0;
    Epoch token;
  };

  Duration age{};  // These two are as in a KeepAliveCall.
  bool is_followed_up = false;
  uint64_t id = 0;
  std::vector<SetCandidatesCall::Entry> changes;
  std::vector<Tenure> taken_over;
  std::vector<ServerId> out_of_sync;
  std::vector<Tenure> releases;
  bool leaving = false;
  bool has_more = false;             // A further part of the same request follows.
  bool predates_taken_over = false;  // Its OutOfSync is that of release 0.4.0.
  std::vector<Tenure> resignations;

  // Whether it only says that the daemon is well, or is leaving.
  bool is_bare() const {
    return changes.empty() && taken_over.empty() && out_of_sync.empty() && releases.empty() &&
           resignations.empty();
  }
};

struct ServeNews {
  ServeEvents events;
  Bytes resume;
};

struct ServeSink {
  // Nothing more comes until Node::resume.
  std::function<void(ServeNews)> news;
  // The stream is over. It has no rejection if the daemon has left.
  std::function<void(std::optional<Rejection>)> ended;
  // More is waiting for Node::resume. Until this is called, that may be put off to the next step.
  std::function<void()> has_more = [] {};
};

}  // namespace tenure::pod
