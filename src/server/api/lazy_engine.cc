#include "server/api/lazy_engine.h"

#include <grpc/event_engine/event_engine.h>

#include <mutex>

namespace tenure::server {
namespace {

namespace engines = grpc_event_engine::experimental;

class LazyEngine final : public engines::EventEngine {
 public:
  using Task = absl::AnyInvocable<void()>;

  void Run(Closure* closure) override { real().Run(closure); }
  void Run(Task task) override { real().Run(std::move(task)); }
  TaskHandle RunAfter(Duration wait, Closure* closure) override {
    return real().RunAfter(wait, closure);
  }
  TaskHandle RunAfter(Duration wait, Task task) override {
    return real().RunAfter(wait, std::move(task));
  }
  bool Cancel(TaskHandle task) override { return real().Cancel(task); }
  bool IsWorkerThread() override { return real().IsWorkerThread(); }

  absl::StatusOr<std::unique_ptr<Listener>> CreateListener(
      Listener::AcceptCallback on_accept, absl::AnyInvocable<void(absl::Status)> on_shutdown,
      const engines::EndpointConfig& config,
      std::unique_ptr<engines::MemoryAllocatorFactory> allocators) override {
    return real().CreateListener(std::move(on_accept), std::move(on_shutdown), config,
                                 std::move(allocators));
  }
  ConnectionHandle Connect(OnConnectCallback on_connect, const ResolvedAddress& address,
                           const engines::EndpointConfig& config,
                           engines::MemoryAllocator allocator, Duration timeout) override {
    return real().Connect(std::move(on_connect), address, config, std::move(allocator), timeout);
  }
  bool CancelConnect(ConnectionHandle attempt) override { return real().CancelConnect(attempt); }
  std::unique_ptr<DNSResolver> GetDNSResolver(
      const DNSResolver::ResolverOptions& options) override {
    return real().GetDNSResolver(options);
  }

 private:
  EventEngine& real() {
    std::call_once(made_, [&] {
      engines::EventEngineFactoryReset();
      real_ = engines::CreateEventEngine();
    });
    return *real_;
  }

  std::once_flag made_;
  std::shared_ptr<EventEngine> real_;
};

}  // namespace

void defer_event_engine() {
  engines::SetEventEngineFactory([] { return std::make_unique<LazyEngine>(); });
}

}  // namespace tenure::server
