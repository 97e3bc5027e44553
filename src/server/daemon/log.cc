#include "server/daemon/log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "server/daemon/log_writer.h"

namespace tenure::server {
namespace {

// It is never destroyed, since another thread may log as the program ends.
LogWriter& standard_error() {
  static auto* const kWriter = new LogWriter(STDERR_FILENO, /*linger=*/1s);
  return *kWriter;
}

class Sink : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& entry) override {
    spdlog::memory_buf_t line;
    formatter_->format(entry, line);
    standard_error().write(fmt::to_string(line));
  }
  void flush_() override {}
};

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
  auto logger = std::make_shared<spdlog::logger>("tenure", std::make_shared<Sink>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(verbose ? spdlog::level::debug : spdlog::level::info);
  spdlog::set_default_logger(std::move(logger));
}

void stop_log() { standard_error().flush(/*patience=*/5s); }

}  // namespace tenure::server
