// Beats and proposals. Neither needs consensus, so they go straight to each controller that could
// come to seal, as datagrams, and cost etcd nothing.
#pragma once

#include "base/descriptor.h"
#include "base/result.h"
#include "lab/etcd/plan.h"
#include "lab/etcd/seal.h"

namespace tenure::etcd {

struct Beat {
  ServerId from;
  WallTime sent;
  TENURE_FIELDS(from, sent)
};

struct Proposal {
  static constexpr size_t kMostChoices = 4096;  // So that it fits in a datagram.

  Epoch epoch;
  std::vector<Choice> choices;
  TENURE_FIELDS(epoch, choices)
};

using Datagram = std::variant<Beat, Proposal>;

class Outbox {
 public:
  explicit Outbox(const Plan& plan);

  // To every server that has a member. Any thread may call it.
  void send(const Datagram& datagram) const;

 private:
  Descriptor socket_;
  std::vector<sockaddr_in> recipients_;
};

class Inbox {
 public:
  static Result<Inbox> open(const Plan& plan, ServerId self);

  // Empty if nothing is waiting.
  std::optional<Datagram> take();

 private:
  explicit Inbox(Descriptor socket);

  Descriptor socket_;
  Bytes buffer_;
};

}  // namespace tenure::etcd
