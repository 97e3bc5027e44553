#include "client/wire/channel.h"

#include <algorithm>

#include "base/clock.h"
#include "client/wire/connection.h"

namespace tenure::client {
namespace {

constexpr Duration kTimeToConnect = 3s;
// The server that has just come back may be the next survivor, so these stay short.
constexpr Duration kLeastBetweenDials = 100ms;
constexpr Duration kMostBetweenDials = 500ms;
constexpr Duration kLeastBetweenLookUps = 5s;

}  // namespace

Result<Access> Access::from(const Options& options) {
  const auto token = TokenSource::open(options.token, options.token_file);
  if (!token) return tl::unexpected(token.error());
  if (!options.tls) return Access{.token = *token};
  return make_tls_context(*options.tls).map([&](const TlsContext& context) {
    return Access{context, options.tls->server_name, *token};
  });
}

Channel::Channel(Loop& loop, Access access, std::string address)
    : loop_(loop),
      access_(std::move(access)),
      address_(std::move(address)),
      timer_(loop, [this] { connection_ ? on_lost("it did not answer in time") : pursue(); }) {}

Channel::~Channel() {
  if (connection_) connection_->leave_channel();
}

bool Channel::is_connected() const { return connection_ && connection_->is_greeted(); }

void Channel::hurry() {
  retry_at_ = kLongAgo;
  pursue();
}

std::shared_ptr<Rpc> Channel::start(std::string_view path, Rpc::Terms terms,
                                    Rpc::Listener listener) {
  const auto rpc = std::make_shared<Rpc>(loop_, shared_from_this(), ++calls_, path,
                                         std::move(terms), std::move(listener));
  queue_.emplace_hint(queue_.end(), calls_, rpc.get());
  pursue();
  return {rpc.get(), [rpc](Rpc*) { rpc->cancel(); }};
}

void Channel::pursue() {
  if (queue_.empty()) return;
  if (connection_) return connection_->send_soon();
  if (clock_now() < retry_at_) return fail_impatient();
  if (!resolver_.addresses()) return resolver_.look_up();
  addresses_ = *resolver_.addresses();
  dial(addresses_.get(), {});
}

// It goes on to the host's next address if one fails.
void Channel::dial(const addrinfo* address, std::string last_error) {
  for (dialled_ = address; dialled_; dialled_ = dialled_->ai_next) {
    std::optional<TlsSession> tls;
    const std::string& name = access_.server_name.empty() ? resolver_.host() : access_.server_name;
    if (access_.tls) tls.emplace(access_.tls, name);
    auto connection = std::make_shared<Connection>(loop_, *this, std::move(tls));
    if (const Result<> begun = connection->connect(*dialled_); !begun) {
      last_error = begun.error();
      continue;
    }
    connection_ = std::move(connection);
    return timer_.set(clock_now() + kTimeToConnect);
  }
  give_up(last_error);
  // A machine that is replaced may get another address.
  if (clock_now() < look_up_at_) return;
  look_up_at_ = clock_now() + kLeastBetweenLookUps;
  resolver_.look_up();
}

void Channel::on_looked_up() {
  resolver_.addresses() ? pursue() : give_up(resolver_.addresses().error());
}

void Channel::on_greeted() {
  timer_.set(kNever);
  pause_ = 0ns;
}

void Channel::on_lost(const std::string& why) {
  const std::shared_ptr<Connection> lost = std::exchange(connection_, nullptr);
  lost->leave_channel();
  timer_.set(kNever);
  if (!lost->is_greeted()) return dial(dialled_->ai_next, why);
  trouble_ = why;
  fail_impatient();
}

void Channel::give_up(const std::string& why) {
  trouble_ = fmt::format("cannot connect to {}: {}", address_, why);
  pause_ = std::clamp(pause_ * 2, kLeastBetweenDials, kMostBetweenDials);
  retry_at_ = clock_now() + pause_;
  fail_impatient();
}

void Channel::fail_impatient() {
  std::erase_if(queue_, [&](const auto& entry) {
    if (entry.second->terms_.unconnected == Unconnected::kWait) return false;
    entry.second->fail_soon({grpc::UNAVAILABLE, trouble_});
    return true;
  });
  if (!queue_.empty()) timer_.set(pause_ > 0ns ? retry_at_ : clock_now() + kLeastBetweenDials);
}

}  // namespace tenure::client
