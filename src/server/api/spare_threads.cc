#include "server/api/spare_threads.h"

#include <grpcpp/version_info.h>

#include "base/clock.h"

// The names are gRPC's own and private, so other versions keep their threads.
#if GRPC_CPP_VERSION_MAJOR == 1 && GRPC_CPP_VERSION_MINOR == 51

void grpc_timer_manager_set_threading(bool);
void grpc_timer_manager_tick();

// NOLINTBEGIN(readability-identifier-naming)
namespace grpc_core {
struct Executor {
  static void SetThreadingAll(bool);
  static void SetThreadingDefault(bool);
};
}  // namespace grpc_core
// NOLINTEND(readability-identifier-naming)

namespace tenure::server {
namespace {

void run_grpc_timers(RpcLoop& loop) {
  grpc_timer_manager_tick();
  loop.at(clock_now() + 1s, [&loop] { run_grpc_timers(loop); });
}

}  // namespace

void dismiss_spare_threads(RpcLoop& loop) {
  grpc_core::Executor::SetThreadingAll(false);
  // This one waits for clients that are slow to read, which the loop must never do.
  grpc_core::Executor::SetThreadingDefault(true);
  grpc_timer_manager_set_threading(false);
  run_grpc_timers(loop);
}

}  // namespace tenure::server

#else

void tenure::server::dismiss_spare_threads(RpcLoop&) {}

#endif
