#include "server/api/grpc_listener.h"

#include <fcntl.h>
#include <sys/resource.h>

#include "base/clock.h"
#include "fabric/crowd.h"
#include "fabric/socket.h"

namespace tenure::server {
namespace {

constexpr rlim_t kMaxDescriptors = 1 << 14;
constexpr size_t kMaxUnheard = 8192;
constexpr size_t kMaxHeard = 2048;
// Before a stranger gives way. A client makes its first call only once it has been greeted.
constexpr Duration kLeastStay = 250ms;
// For the TLS handshake and HTTP/2's first frame.
constexpr Duration kGreetingPatience = 10s;
// When accepting fails, descriptors have run out, most likely. Trying again at once would spin.
constexpr Duration kPauseWhenExhausted = 100ms;
// The libraries give a connection this long.
constexpr Duration kNewcomersPatience = 3s;

// The kernel gives out the lowest free number, so a high one means that that many are open.
bool has_room_for(int descriptor) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return static_cast<rlim_t>(descriptor) < std::min(limit.rlim_cur / 2, kMaxDescriptors);
}

}  // namespace

Result<> GrpcListener::listen(const Config& config) {
  const Address address = config.listen_address();
  return fabric::SocketAddress::resolve({address.host, address.port(Port::kGrpc)},
                                        fabric::SocketAddress::Lookup::kMayBlock)
      .and_then(fabric::listen_on)
      .map([&](Descriptor listening) {
        listening_ = std::move(listening);
        watch_listening();
      });
}

void GrpcListener::watch_listening() {
  if (watch_.start(listening_.get(), Poller::Interest::kInput)) return;
  loop.at(clock_now() + kPauseWhenExhausted, [this] { watch_listening(); });
}

// It takes turns with all strangers together. The kernel's queue knows no sources, so nobody should
// wait there for long.
void GrpcListener::on_ready() {
  constexpr int kAcceptsInTurn = 16;
  watch_.stop();
  const auto accept = [this] {
    for (int count = 0; count < kAcceptsInTurn; ++count) {
      if (unheard_.size() >= kMaxUnheard || heard_.size() >= kMaxHeard) {
        const Instant room_at = strangers_.begin()->second->opened_at() + kLeastStay;
        if (clock_now() < room_at) return loop.at(room_at, [this] { watch_listening(); });
      }
      fabric::SocketAddress peer;
      Descriptor socket = fabric::accept_from(listening_, peer);
      if (socket) {
        admit(std::move(socket), peer);
      } else if (fabric::would_block() || errno == ECONNABORTED) {
        break;
      } else {
        note_shut_out();
        return loop.at(clock_now() + kPauseWhenExhausted, [this] { watch_listening(); });
      }
    }
    watch_listening();
  };
  loop.defer(accept, RpcLoop::Priority::kStranger);
}

void GrpcListener::admit(Descriptor socket, const fabric::SocketAddress& address) {
  if (!has_room_for(socket.get())) {
    if (!make_room()) return note_shut_out();
    // It takes the number that is now free, or the next newcomer would find room there too.
    socket = Descriptor(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
    if (!socket) return;
  }
  if (unheard_.size() >= kMaxUnheard) thin_out(unheard_);
  const auto connection = std::make_shared<GrpcConnection>(
      *this, ++last_id_, ClientSocket(std::move(socket), keys.get()->grpc), address);
  if (!connection->start()) return;
  strangers_.emplace(last_id_, connection);
  unheard_.add(connection->peer().source(), last_id_);
  if (!std::exchange(sweeping_, true)) sweep();
}

void GrpcListener::note_first_turn(uint64_t id) {
  const uint64_t source = strangers_.at(id)->peer().source();
  unheard_.remove(source, id);
  if (heard_.size() >= kMaxHeard) thin_out(heard_);
  heard_.add(source, id);
}

void GrpcListener::trust(uint64_t id) { clients_.insert(extract_stranger(id)); }

bool GrpcListener::make_room() {
  if (!strangers_.empty()) {
    thin_out(unheard_.largest().size() > heard_.largest().size() ? unheard_ : heard_);
    return true;
  }
  // The newcomer may be the storage daemon, or an operator.
  if (clients_.empty()) return false;
  std::vector<std::pair<uint64_t, const Peer*>> choice;
  for (const auto& [id, connection] : clients_) choice.emplace_back(id, &connection->peer());
  const auto narrow_to_largest_crowd = [&](auto kind_of) {
    const uint64_t most = kind_of(*fabric::first_of_largest_crowd(choice, kind_of));
    std::erase_if(choice, [&](const auto& one) { return kind_of(one) != most; });
  };
  const auto is_daemon = [](const auto& one) { return one.second->is_daemon; };
  narrow_to_largest_crowd([](const auto& one) {
    return static_cast<uint64_t>(one.second->role().value_or(Role::kRead));
  });
  if (!std::ranges::all_of(choice, is_daemon)) std::erase_if(choice, is_daemon);
  narrow_to_largest_crowd([](const auto& one) { return one.second->source(); });
  note_shut_out();
  // Not the newest, or the crowd would take each newcomer's place back at once.
  close(choice.front().first);
  return true;
}

void GrpcListener::thin_out(const Crowds& crowds) {
  const Crowds::Crowd& crowd = crowds.largest();
  if (!strangers_.at(*crowd.begin())->is_being_heard(kLeastStay)) return close(*crowd.begin());
  // They come faster than they can be heard. If each gave way in its turn, none would ever be.
  note_shut_out();
  close(*crowd.rbegin());
}

GrpcListener::Table::node_type GrpcListener::extract_stranger(uint64_t id) {
  Table::node_type stranger = strangers_.extract(id);
  if (!stranger) return stranger;
  for (Crowds* crowds : {&unheard_, &heard_})
    crowds->remove(stranger.mapped()->peer().source(), id);
  return stranger;
}

void GrpcListener::note_shut_out() { shut_until_ = clock_now() + kNewcomersPatience; }

bool GrpcListener::shuts_newcomers_out() const { return clock_now() < shut_until_.load(); }

void GrpcListener::close(uint64_t id) {
  // It is out of the table before its calls end.
  if (!extract_stranger(id)) clients_.extract(id);
}

void GrpcListener::close_if(const std::function<bool(GrpcConnection&)>& is_over) {
  std::vector<uint64_t> over;
  for (const Table* table : {&strangers_, &clients_}) {
    for (const auto& [id, connection] : *table) {
      if (is_over(*connection)) over.push_back(id);
    }
  }
  for (const uint64_t id : over) close(id);
}

void GrpcListener::close_revoked() {
  const auto now = keys.get();
  close_if([&](const GrpcConnection& connection) { return !connection.stands_under(*now); });
}

// A certificate is judged only in the handshake, so its connection must end when it does.
void GrpcListener::sweep() {
  const WallTime time = wall_now();
  close_if([&](GrpcConnection& connection) {
    return connection.peer().has_expired_at(time) ||
           connection.has_been_silent_for(kGreetingPatience);
  });
  sweeping_ = !strangers_.empty() || !clients_.empty();
  if (sweeping_) loop.at(clock_now() + kGreetingPatience / 4, [this] { sweep(); });
}

}  // namespace tenure::server
