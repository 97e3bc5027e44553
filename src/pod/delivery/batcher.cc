#include "pod/delivery/batcher.h"

#include <algorithm>

#include "base/check.h"

namespace tenure::pod {
namespace {

// A message this long leaves at once, so that its receiver can start on it.
constexpr size_t kFullMessageBytes = 64 << 10;
constexpr size_t kLargePageBytes = 16 << 10;

}  // namespace

void Batcher::send(const Path& path, ByteView item) {
  dispatch_if_full(path, outgoing_[path].append(item));
}

void Batcher::leave(const Path& path, ByteView item) {
  if (!path.is_direct() || path.to == context_.self) return send(path, item);
  dispatch_if_full(path, unhurried_[path.to].append(item));
}

void Batcher::respond(const Incoming& incoming, Reply reply) {
  const std::optional<Path> path = way_back(incoming, reply);
  if (!path) return;
  Response response{incoming.query.id, std::move(reply), watermarks_.of(incoming.query.group)};
  // A lone survivor sends itself pages about every shard of the pod, and those are not copied. It
  // also has thousands of small answers in one step, which take far less memory when encoded.
  if (incoming.from.to == context_.self && std::holds_alternative<WatchReply>(response.reply))
    return responses_to_self_.push_back(std::move(response));
  Bytes& message = outgoing_[*path];
  put(message, Item(std::move(response)));
  dispatch_if_full(*path, message);
}

// A large page is late because it is large. Its asker then repeats the request and tries other
// ways, and to answer each would make the page later still.
//
// Mail writes a page to every memory of the cell. When a cut heals in a large pod, all that were
// behind it ask for large pages by mail, since they have yet to find that it is gone. So there such
// a page tries the connection first, and its arrival tells the asker.
std::optional<Path> Batcher::way_back(const Incoming& incoming, const Reply& reply) {
  const auto* news = std::get_if<WatchReply>(&reply);
  if (!news || news->page.size() < kLargePageBytes) return incoming.from;
  const ServerId asker = incoming.from.to;
  const Instant now = context_.now();
  if (now >= forget_pages_at_) {
    forget_pages_at_ = now + context_.pace.patience;
    std::erase_if(large_pages_, [&](const auto& one) {
      return one.second.again_at + context_.pace.patience < now;
    });
    std::erase_if(needs_mail_until_, [&](const auto& one) { return one.second <= now; });
  }
  LargePage& page = large_pages_[{asker, incoming.query.id}];
  if (now < page.again_at) return std::nullopt;
  const bool is_repeat = page.again_at != kLongAgo;
  page.wait = std::clamp(page.wait * 2, context_.pace.timeout, context_.pace.patience);
  page.again_at = now + page.wait;
  if (!incoming.from.via || !has_fanout_caches(context_)) return incoming.from;
  Instant& needs_mail_until = needs_mail_until_.try_emplace(asker, kLongAgo).first->second;
  if (is_repeat) needs_mail_until = now + context_.pace.patience;
  return now < needs_mail_until ? incoming.from : Path{asker};
}

void Batcher::dispatch_if_full(const Path& path, Bytes& message) {
  if (message.size() >= kFullMessageBytes) dispatch(path, std::exchange(message, {}));
}

void Batcher::flush() {
  for (auto& [process, message] : unhurried_) {
    if (!message.empty()) network_.leave(process, std::move(message));
  }
  unhurried_.clear();
  // These join the messages for their first hops.
  for (auto& [path, message] : outgoing_) {
    if (path.hops && !message.empty()) dispatch(path, std::exchange(message, {}));
  }
  flush_gathered();
  for (auto& [path, message] : outgoing_) {
    if (!message.empty()) dispatch(path, std::move(message));
  }
  outgoing_.clear();
}

// The first leaves at once, so only a busy cache delays anything. The rest also join any message
// that leaves for their next process anyway.
void Batcher::flush_gathered() {
  const Instant now = context_.now();
  for (auto next = gathered_.begin(); next != gathered_.end();) {
    auto& [process, gathered] = *next;
    const bool is_due = now >= gathered.leaves_at;
    if (gathered.items.empty()) {
      next = is_due ? gathered_.erase(next) : std::next(next);
      continue;
    }
    if (is_due || gathered.items.size() >= kFullMessageBytes || outgoing_.contains({process})) {
      outgoing_[{process}].append(std::exchange(gathered.items, {}));
      gathered.leaves_at = now + context_.pace.between_passes;
    }
    ++next;
  }
}

Instant Batcher::due() const {
  Instant due = kNever;
  for (const auto& [process, gathered] : gathered_) {
    if (!gathered.items.empty()) due = std::min(due, gathered.leaves_at);
  }
  return due;
}

void Batcher::dispatch(const Path& path, Bytes message) {
  TENURE_CHECK(path.to.value < context_.layout.servers());
  if (path.to == context_.self) return to_self_.push_back(std::move(message));
  if (path.hops)
    return pass(path.hops->first, {context_.self, *path.hops, path.to, std::move(message)});
  if (!path.via) return network_.send(path.to, std::move(message));

  const Bytes forwarded =
      encode(Item(Forwarded{context_.self, *path.via, path.to, std::move(message)}));
  if (path.via == context_.self) return mail(context_.layout.cell_of(path.to)).send(forwarded);
  if (path.via == path.to || context_.layout.cell_of(*path.via) == context_.home) {
    return mail(context_.home).send(forwarded);
  }
  network_.send(*path.via, forwarded);
}

void Batcher::receive(const Path& from, ByteView message) {
  for (Reader in(message); !in.rest().empty();) {
    Item item;
    get(in, item);
    if (!in.ok()) return;
    if (auto* forwarded = std::get_if<Forwarded>(&item)) {
      if (from.is_direct()) forward(std::move(*forwarded), false);
    } else if (auto* passed = std::get_if<Passed>(&item)) {
      if (from.is_direct()) take(std::move(*passed));
    } else {
      deliver_(from, std::move(item));
    }
  }
}

void Batcher::pass(ServerId next, Passed passed) {
  const Path path{next};
  Bytes& message = outgoing_[path];
  put(message, Item(std::move(passed)));
  if (message.size() >= kFullMessageBytes) network_.send(next, std::exchange(message, {}));
}

void Batcher::pass_on(ServerId next, Passed passed) {
  if (!passed.hops.can_wait) return pass(next, std::move(passed));
  put(gathered_[next].items, Item(std::move(passed)));
}

void Batcher::take(Passed passed) {
  const ServerId from = passed.from;
  const ServerId to = passed.to;
  const auto [first, last, can_wait] = passed.hops;
  if (std::max({from, first, last, to}).value >= context_.layout.servers()) return;
  if (to == context_.self) return receive({from, {}, Hops{last, first, can_wait}}, passed.message);
  if (last == context_.self) return pass_on(to, std::move(passed));
  if (first == context_.self) pass_on(last, std::move(passed));
}

bool Batcher::receive_local() {
  const std::vector<Bytes> own = std::exchange(to_self_, {});
  for (const Bytes& message : own) receive({context_.self}, message);
  std::vector<Response> responses = std::exchange(responses_to_self_, {});
  for (Response& response : responses) deliver_({context_.self}, std::move(response));
  std::vector<Bytes> letters;
  for (auto& [cell, mail] : mails_)
    std::ranges::move(mail.take_arrived(), std::back_inserter(letters));
  for (const Bytes& letter : letters) {
    auto item = decode<Item>(letter);
    if (auto* forwarded = item ? std::get_if<Forwarded>(&*item) : nullptr) {
      forward(std::move(*forwarded), true);
    }
  }
  return !own.empty() || !responses.empty() || !letters.empty();
}

void Batcher::forward(Forwarded forwarded, bool from_mail) {
  const Layout& layout = context_.layout;
  if (std::max({forwarded.from, forwarded.via, forwarded.to}).value >= layout.servers()) return;
  if (forwarded.to == context_.self)
    return receive({forwarded.from, forwarded.via}, forwarded.message);
  if (forwarded.via != context_.self) return;

  const ServerId to = forwarded.to;
  if (const bool to_cell_mate = layout.cell_of(to) == context_.home; from_mail == to_cell_mate)
    return;
  Bytes message = encode(Item(std::move(forwarded)));
  if (from_mail) return network_.send(to, std::move(message));
  mail(context_.home).send(message);
}

}  // namespace tenure::pod
