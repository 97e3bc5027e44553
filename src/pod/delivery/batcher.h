#pragma once

#include <functional>

#include "pod/core/memories.h"
#include "pod/core/messages.h"
#include "pod/core/watermarks.h"
#include "pod/liveness/mail.h"
#include "pod/world.h"

namespace tenure::pod {

inline bool has_fanout_caches(const Context& context) {
  return context.layout.cells() > context.tuning.most_cells_without_fanout_cache;
}

// Carries queries and responses: gathers a step's worth for each process into one message, and
// sends it directly, through the fan-out caches, by mail round a cut, or to this very process.
// As a cache, it gathers what can wait for longer than a step.
class Batcher {
 public:
  using Deliver = std::function<void(const Path& from, Item item)>;

  Batcher(const Context& context, Network& network, Memories& memories,
          const Watermarks& watermarks, Deliver deliver)
      : context_(context),
        network_(network),
        memories_(memories),
        watermarks_(watermarks),
        deliver_(std::move(deliver)) {}

  // On the board of that cell.
  Mail& mail(CellId cell) { return mails_.try_emplace(cell, context_, memories_).first->second; }
  bool can_mail_to(CellId cell) const { return mails_.contains(cell) && mails_.at(cell).is_open(); }

  // Takes an encoded Item.
  void send(const Path& path, ByteView item);
  // For one that can wait until its receiver's next beat. It wakes nobody.
  void leave(const Path& path, ByteView item);
  // For a small one, where no connection leads.
  void signal(ServerId process, Bytes item) { network_.signal(process, std::move(item)); }
  void respond(const Incoming& incoming, Reply reply);
  void flush();
  // When to flush again, though nothing more has been sent.
  Instant due() const;

  void receive(const Path& from, ByteView message);
  // Delivers what came by mail, and what this process sent to itself. False if there was nothing.
  bool receive_local();

 private:
  struct LargePage {
    Instant again_at = kLongAgo;
    Duration wait{};
  };
  struct Gathered {
    Bytes items;
    Instant leaves_at = kLongAgo;
  };

  // Empty if the reply would be a needless copy.
  std::optional<Path> way_back(const Incoming& incoming, const Reply& reply);
  void flush_gathered();
  void dispatch_if_full(const Path& path, Bytes& message);
  void dispatch(const Path& path, Bytes message);
  void forward(Forwarded forwarded, bool from_mail);
  void pass(ServerId next, Passed passed);
  void pass_on(ServerId next, Passed passed);
  void take(Passed passed);

  const Context& context_;
  Network& network_;
  Memories& memories_;
  const Watermarks& watermarks_;
  Deliver deliver_;
  std::map<CellId, Mail> mails_;  // They outlast visits, so that readers can keep their place.
  std::map<Path, Bytes> outgoing_;
  std::map<ServerId, Bytes> unhurried_;
  std::map<ServerId, Gathered> gathered_;  // An empty one stays until its time has come.
  std::vector<Bytes> to_self_;
  std::vector<Response> responses_to_self_;                        // These are never encoded.
  std::map<std::pair<ServerId, QueryId>, LargePage> large_pages_;  // Those that were lately sent.
  std::map<ServerId, Instant> needs_mail_until_;  // A connection has failed to bring it a page.
  Instant forget_pages_at_ = kLongAgo;
};

}  // namespace tenure::pod
