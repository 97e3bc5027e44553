#include "fabric/signal/signal_port.h"

#include "base/clock.h"
#include "base/overloaded.h"

namespace tenure::fabric {
namespace {

constexpr size_t kBatch = 16;
constexpr int kReceivesPerTurn = 16;

}  // namespace

SignalPort::SignalPort(Context& context, std::function<void(Arrival, Instant now)> arrived)
    : context_(context),
      arrived_(std::move(arrived)),
      guard_(context.key, context.config.self, context.servers(), clock_now(),
             context.config.machine) {}

Result<> SignalPort::listen() {
  Result<Descriptor> socket = bind_datagrams(context_.listen_address);
  if (!socket) return tl::unexpected(socket.error());
  socket_ = std::move(*socket);
  return watch_for_input(socket_, watch_);
}

void SignalPort::send(ServerId to, Frame signal) {
  const Instant now = signal.stamp;
  transmit(to, guard_.wrap(to, std::move(signal)), now);
}

void SignalPort::transmit(ServerId to, ByteView datagram, Instant now) {
  const auto address = context_.addresses.find(context_.config.servers.at(to.value).process, now);
  if (!address || sendto(socket_.get(), datagram.data(), datagram.size(), 0, address->get(),
                         address->size) < 0) {
    return context_.gauges->frames_dropped.add();
  }
  context_.gauges->bytes_sent.add(datagram.size());
}

void SignalPort::on_ready() {
  std::array<std::array<char, SignalGuard::kMaxDatagramBytes>, kBatch> datagrams;
  std::array<SocketAddress, kBatch> sources;
  std::array<iovec, kBatch> places;
  std::array<mmsghdr, kBatch> headers;

  int received = kBatch;
  for (int batch = 0; batch < kReceivesPerTurn && received == kBatch; ++batch) {
    for (size_t i = 0; i < kBatch; ++i) {
      places[i] = {datagrams[i].data(), datagrams[i].size()};
      headers[i] = {{sources[i].get(), sizeof sources[i].storage, &places[i], 1}, 0};
    }
    received = recvmmsg(socket_.get(), headers.data(), kBatch, 0, nullptr);
    for (int i = 0; i < received; ++i)
      receive({datagrams[i].data(), headers[i].msg_len}, sources[i]);
  }
}

void SignalPort::receive(ByteView datagram, const SocketAddress& source) {
  const Instant now = clock_now();
  std::visit(Overloaded{
                 [&](SignalGuard::Forged) {
                   context_.refuse(source,
                                   "its signal is not signed for this server; check its "
                                   "addresses, its secret and its release");
                 },
                 [&](SignalGuard::Useless) { context_.gauges->frames_dropped.add(); },
                 // To where the server is, and never to the source, which anyone can fake.
                 // So a clone gets no cookie.
                 [&](SignalGuard::Answer answer) {
                   for (const Bytes& again : answer.datagrams) transmit(answer.to, again, now);
                 },
                 [&](Arrival arrival) {
                   arrival.same_clock = context_.on_this_machine(source);
                   arrived_(std::move(arrival), now);
                 },
             },
             guard_.unwrap(datagram, now, context_.config.directory));
}

}  // namespace tenure::fabric
