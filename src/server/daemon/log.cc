#include "server/daemon/log.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/thread.h"
#include "base/time.h"
#include "server/daemon/heap.h"

namespace tenure::server {
namespace {

constexpr size_t kMaxWaitingLines = 256;
constexpr Duration kStopPatience = 5s;

class Pairs : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm&,
              spdlog::memory_buf_t& out) override {
    const std::string_view text(entry.payload.data(), entry.payload.size());
    if (text.starts_with("event=")) return out.append(text);
    fmt::format_to(std::back_inserter(out), "msg={:?}", text);
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<Pairs>();
  }
};

}  // namespace

void start_log(std::string_view program, ServerId server, bool verbose) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<Pairs>('*').set_pattern(
      fmt::format("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l program={} server={} %*", program, server));
  spdlog::init_thread_pool(kMaxWaitingLines, 1, [] { pthread_setname_np(pthread_self(), "log"); });
  const auto logger = spdlog::create_async_nb<spdlog::sinks::stderr_sink_st>("tenure");
  // It would say so on standard error, in the caller's thread, when a line comes after the stop.
  logger->set_error_handler([](const std::string&) {});
  logger->set_formatter(std::move(formatter));
  logger->set_level(verbose ? spdlog::level::debug : spdlog::level::info);
  spdlog::set_default_logger(logger);
}

// The pool writes what waits as it is destroyed, however long that takes.
bool stop_log() {
  std::packaged_task<void()> drain([] {
    enter_heap();
    spdlog::details::registry::instance().set_tp(nullptr);
  });
  const std::future<void> drained = drain.get_future();
  if (!start_detached(std::move(drain))) {
    std::this_thread::sleep_for(kStopPatience);
    return false;
  }
  return drained.wait_for(kStopPatience) == std::future_status::ready;
}

}  // namespace tenure::server
