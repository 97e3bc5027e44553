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
      guard_(context.datagram_key(), context.config.self, context.servers(), clock_now(),
             context.config.machine) {}

Result<> SignalPort::listen() {
  for (Descriptor* socket : {&socket_, &probe_socket_}) {
    Result<Descriptor> bound = bind_datagrams(context_.listen_address, true);
    if (!bound) return tl::unexpected(bound.error());
    *socket = std::move(*bound);
  }
  return steer_to_second(socket_, Echo::kProbe).and_then([&] {
    return watch_for_input(socket_, watch_);
  });
}

void SignalPort::send(ServerId to, Frame signal) {
  const Instant now = signal.stamp;
  transmit(to, guard_.wrap(to, std::move(signal)), now);
}

void SignalPort::transmit(ServerId to, ByteView datagram, Instant now) {
  const auto address = context_.addresses.find(context_.config.servers.at(to.value).process, now);
  if (!address || !send_datagram(*address, datagram)) context_.gauges->frames_dropped.add();
}

bool SignalPort::send_datagram(const SocketAddress& to, ByteView datagram) {
  if (sendto(socket_.get(), datagram.data(), datagram.size(), 0, to.get(), to.size) < 0)
    return false;
  context_.gauges->bytes_sent.add(datagram.size());
  return true;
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
  if (Echo::is_echo(datagram)) return receive_echo(datagram, source, now);
  std::visit(Overloaded{
                 [&](SignalGuard::Forged) { refuse(source); },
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

void SignalPort::receive_echo(ByteView datagram, const SocketAddress& source, Instant now) {
  const std::optional<Echo::Header> header = echo_.verify(datagram);
  if (!header) return refuse(source);
  if (header->start != context_.start.id) return on_other_reply(*header);
  std::optional<Arrival> answer = echo_.accept(*header, datagram, now, context_.config.directory);
  if (!answer) return context_.gauges->frames_dropped.add();
  // The thread that has answered injects no delay, so that of the probe is added here.
  arrived_(*std::move(answer), now + context_.config.message_cost +
                                   context_.faults.lateness(context_.config.self, Half::kProcess));
}

void SignalPort::refuse(const SocketAddress& source) {
  context_.refuse(source,
                  "its signal is not signed for this server; check its addresses, its secret and "
                  "its release");
}

}  // namespace tenure::fabric
