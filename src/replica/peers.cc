#include "replica/peers.h"

#include <utility>

namespace tenure::replica {
namespace {

template <typename Entry>
[[gnu::flatten]] void append(Message& message, Tag tag, const Entry& entry, const Data& data) {
  char bytes[1 + Codec<Entry>::kMostBytes];
  char* end = bytes;
  *end++ = static_cast<char>(tag);
  put(end, entry);
  message.header.append(bytes, end - bytes);
  if (entry.has_data()) message.data.push_back(data);
}

}  // namespace

Message& Peers::message_to(ServerId to) {
  uint32_t& place = (*this)[to].message;
  if (place == 0) {
    messages_.push_back({to, encode(greeting_)});
    place = messages_.size();
  }
  return messages_[place - 1];
}

void Peers::introduce(const Identity& own) {
  if (greeting_.pod == own.pod() && greeting_.machine == own.machine()) return;
  const size_t old_size = encode(greeting_).size();
  greeting_.pod = own.pod();
  greeting_.machine = own.machine();
  for (Message& message : messages_) message.header.replace(0, old_size, encode(greeting_));
}

void Peers::send(ServerId to, const Ask& ask, const Data& data) {
  append(message_to(to), Tag::kAsk, ask, data);
}

void Peers::send(ServerId to, const Report& report, const Data& data) {
  append(message_to(to), Tag::kReport, report, data);
}

void Peers::hear(ServerId from, const Greeting& greeting, Tick now) {
  Peer& peer = (*this)[from];
  const uint64_t last_run = std::exchange(peer.run, greeting.run);
  if (last_run != 0 && last_run != greeting.run) ++peer.changes;
  peer.unanswered_pings = 0;
  if (greeting.is_reply) peer.replied_at = now;
  peer.is_owed_reply |= greeting.wants_reply;
  if (greeting.wants_reply) message_to(from);
}

void Peers::probe(ServerId server, Tick now, Tick period) {
  Peer& peer = (*this)[server];
  if (peer.probed_at && now - *peer.probed_at < period) return;
  peer.probed_at = now;
  peer.is_pinged = true;
  message_to(server);
}

void Peers::ping_the_needed(Tick now, Tick period, ServerId self) {
  for (ServerId id; id.value < peers_.size(); ++id) {
    Peer& peer = peers_[id.value];
    if (!peer.is_needed || id == self || now - peer.pinged_at < period) continue;
    peer.is_needed = false;
    peer.pinged_at = now;
    if (peer.unanswered_pings == 1) ++peer.changes;
    if (!peer.seems_away()) ++peer.unanswered_pings;
    peer.is_pinged = true;
    message_to(id);
  }
}

void Peers::end_step(const Identity& own) {
  introduce(own);
  for (Message& message : messages_) {
    Peer& peer = peers_[message.to.value];
    peer.message = 0;
    if (!peer.is_pinged && !peer.is_owed_reply) continue;
    Greeting greeting = greeting_;
    greeting.wants_reply = std::exchange(peer.is_pinged, false);
    greeting.is_reply = std::exchange(peer.is_owed_reply, false);
    const Bytes bytes = encode(greeting);  // These two leave its length as it is.
    message.header.replace(0, bytes.size(), bytes);
  }
}

}  // namespace tenure::replica
