#include "fabric/transport.h"

#include <functional>

#include "base/clock.h"

namespace tenure::fabric {
namespace {

// A flood of them must not keep a step from ending, since seals and heartbeats leave only then.
constexpr size_t kMaxMessagesAtOnce = 4096;
constexpr size_t kMaxBytesAtOnce = 512 << 10;

// Growing a frame would copy the records in it once more.
size_t room_for(const memory::Request& request) {
  constexpr size_t kAboutAnOpBytes = 80;
  size_t bytes = 0;
  for (const memory::Op& op : request.ops) {
    const auto* write = std::get_if<memory::Write>(&op.verb);
    bytes += kAboutAnOpBytes + (write ? write->data.size() : 0);
  }
  return std::max(bytes, kUsualFrameBytes);
}

bool writes_a_record(const memory::Request& request) {
  return std::ranges::any_of(request.ops, [](const memory::Op& op) {
    const auto* write = std::get_if<memory::Write>(&op.verb);
    return write && write->guard && write->to.region <= memory::Region::kBuffer1;
  });
}

}  // namespace

Transport::Transport(Context& context)
    : context_(context),
      gauges_(*context.gauges),
      self_(context.config.self),
      listener_(context, std::bind_front(&Transport::on_message, this)),
      signals_(context, std::bind_front(&Transport::on_message, this)) {
  for (auto& dialers : dialers_) dialers.resize(context.servers());
  for (const ServerEndpoints& server : context.config.servers) expect(server);
}

Result<> Transport::listen() {
  return listener_.listen().and_then([&] { return signals_.listen(); });
}

void Transport::set_endpoints(ServerId server, const ServerEndpoints& endpoints) {
  std::vector<ServerEndpoints>& servers = context_.config.servers;
  if (server.value == servers.size()) servers.emplace_back();
  if (std::exchange(servers.at(server.value), endpoints) == endpoints) return;
  for (auto& dialers : dialers_) {
    dialers.resize(servers.size());
    dialers[server.value].reset();
  }
  expect(endpoints);
  signals_.admit_servers();
}

void Transport::set_directory(Directory directory) {
  Directory& known = context_.config.directory;
  const Directory before = std::exchange(known, std::move(directory));
  listener_.review();
  if (known.entries == before.entries) return;
  for (const Directory::Entry& entry : known.entries) {
    if (entry.machine == before.machine_of(entry.server)) continue;
    for (auto& dialers : dialers_) dialers.at(entry.server.value).reset();
  }
  for (const auto& dialer : dialers_[static_cast<size_t>(Half::kMemory)]) {
    if (dialer) dialer->introduce();
  }
}

void Transport::expect(const ServerEndpoints& server) {
  context_.addresses.expect(server.process.host);
  context_.addresses.expect(server.memory.host);
}

Dialer& Transport::dialer_for(ServerId server, Half half) {
  std::unique_ptr<Dialer>& dialer = dialers_[static_cast<size_t>(half)][server.value];
  if (!dialer) {
    const auto arrived = half == Half::kMemory ? &Transport::on_reply : &Transport::on_message;
    dialer = std::make_unique<Dialer>(context_, server, half, std::bind_front(arrived, this));
  }
  return *dialer;
}

// A Node may have a server's id from a peer's bytes, so one that the pod lacks is merely silent.
bool Transport::reaches(ServerId server, Links links) const {
  return server.value < context_.servers() && !context_.faults.lost(self_, server, links);
}

void Transport::post(ServerId memory, memory::Request request) {
  const Instant now = clock_now();
  for (Instant* stamp : to_stamp_) *stamp = now;
  to_stamp_.clear();
  if (request.wants_reply) burst_.note_post(now);
  gauges_.requests_posted.add();
  Faults& faults = context_.faults;
  if (faults.hold_armed(self_) && writes_a_record(request)) faults.catch_hold(self_);
  if (!reaches(memory, Links::kMemory)) return;

  Frame frame{.stamp = now,
              .kind = faults.holding(self_) ? Frame::Kind::kHeld : Frame::Kind::kPlain};
  if (!request.wants_reply) frame.kind = Frame::Kind::kUnhurried;
  frame.payload.reserve(room_for(request));
  put(frame.payload, request);
  dialer_for(memory, Half::kMemory).send(std::move(frame), now);
}

void Transport::send_frame(ServerId process, Frame frame) {
  gauges_.messages_sent.add();
  if (!reaches(process, Links::kMessages)) return;
  const Instant now = clock_now();
  frame.stamp = now;
  dialer_for(process, Half::kProcess).send(std::move(frame), now);
}

void Transport::signal(ServerId process, Bytes message) {
  gauges_.signals_sent.add();
  if (!reaches(process, Links::kMessages)) return;
  signals_.send(process, {.stamp = clock_now(), .payload = std::move(message)});
}

void Transport::probe(ServerId process) {
  gauges_.signals_sent.add();
  if (reaches(process, Links::kMessages)) signals_.probe(process, clock_now());
}

void Transport::on_reply(Arrival reply, Instant now) {
  const Instant floor = std::min(reply.frame.stamp, now) + context_.config.memory_cost;
  const Instant due = std::max(floor, now) + context_.faults.lateness(reply.from, Half::kMemory);
  if (!replies_.push(due, std::move(reply))) gauges_.frames_dropped.add();
}

void Transport::on_message(Arrival message, Instant now) {
  // From another machine, all that is known is that it was not sent after it arrived.
  const Instant sent = message.same_clock ? std::min(message.frame.stamp, now) : now;
  const Instant due = std::max(sent + context_.config.message_cost, now) +
                      context_.faults.lateness(message.from, Half::kProcess);
  if (!messages_.push(due, std::move(message))) gauges_.frames_dropped.add();
}

void Transport::deliver_replies(Instant now, Receiver receiver) {
  while (const std::optional<Arrival> arrival = replies_.pop(now)) {
    std::optional<memory::Reply> reply = decode_known_fields<memory::Reply>(arrival->frame.payload);
    if (!reply) {
      context_.complain(fmt::format("memory {} sent a malformed reply", arrival->from));
      continue;
    }
    gauges_.memory_op.record(now - arrival->frame.stamp);
    burst_.note_reply(arrival->frame.stamp);
    receiver.reply(arrival->from, std::move(*reply));
  }
}

void Transport::deliver(Instant now, Receiver receiver) {
  deliver_replies(now, receiver);
  // A step that went on now would find no majority, and keep the other replies waiting.
  const Instant give_up_at = now + Burst::kGap;
  while (now < give_up_at && burst_.is_landing(now) && context_.loop.peek(now)) {
    // After a pause, a reply could bear a time long after the step's, and set the pod's clock
    // ahead.
    if (const Instant later = clock_now(); later < give_up_at + Burst::kGap) {
      now = later;
    } else {
      break;
    }
    deliver_replies(now, receiver);
  }
  for (size_t count = 0, bytes = 0; count < kMaxMessagesAtOnce && bytes < kMaxBytesAtOnce;
       ++count) {
    const std::optional<Arrival> arrival = messages_.pop(now);
    if (!arrival) break;
    if (arrival->same_clock && arrival->frame.kind != Frame::Kind::kUnhurried) {
      gauges_.message.record(now - arrival->frame.stamp);
    }
    bytes += arrival->frame.payload.size();
    receiver.message(arrival->from, arrival->frame.payload);
  }
}

}  // namespace tenure::fabric
