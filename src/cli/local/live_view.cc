#include "cli/local/live_view.h"

#include <unistd.h>

#include <deque>

#include "base/clock.h"
#include "client/client.h"
#include "server/config/pod_file.h"

namespace tenure::cli {
namespace {

using server::LocalPod;

constexpr size_t kRowsOnScreen = 10;
// When the output is not a terminal, a row is printed this often, and whenever its state changes.
constexpr Duration kRowPeriod = 1s;

// As short as it can be and still be pasted into a shell.
std::string shell_word(const std::string& text) {
  const bool plain = std::ranges::all_of(
      text, [](unsigned char c) { return std::isalnum(c) || std::strchr("/._-+", c) != nullptr; });
  std::string quoted;
  for (const char c : text) quoted += c == '\'' ? "'\\''" : std::string(1, c);
  return plain ? text : "'" + quoted + "'";
}

struct Row {
  std::string figures;
  std::string state;
};

Row row_of(const v1::StatusResponse& status, Epoch due) {
  uint64_t newest = 0;
  for (const auto& group : status.groups()) newest = std::max(newest, group.settled_epoch());
  uint64_t settle_us = 0;
  size_t behind = 0;
  for (const auto& group : status.groups()) {
    settle_us = std::max(settle_us, group.settle_us());
    // Status may lag by an epoch without anything being wrong.
    behind += group.settled_epoch() + 1 < due.value;
  }
  using Server = v1::StatusResponse::Server;
  const auto up = [&](bool (Server::*is_up)() const) {
    return fmt::format("{}/{}", std::ranges::count_if(status.servers(), is_up),
                       status.servers_size());
  };
  return {
      fmt::format("{:>9} {:>8.1f} ms", newest, settle_us / 1e3),
      fmt::format("{:>11} {:>10}   {}", up(&Server::process_up), up(&Server::memory_up),
                  behind == 0 ? fmt::format("all {} settled", status.shards())
                              : fmt::format("{} of {} groups wait", behind, status.groups_size()))};
}

// On a terminal the last rows scroll in place, so that the introduction stays in sight.
class Screen {
 public:
  void show(const Row& row) {
    const Instant now = clock_now();
    const bool changed = std::exchange(state_, row.state) != row.state;
    std::string text = row.figures + " " + row.state;
    if (::isatty(STDOUT_FILENO)) {
      redraw(std::move(text));
    } else if (changed || now - last_print_ >= kRowPeriod) {
      std::puts(text.c_str());
      last_print_ = now;
    }
    std::fflush(stdout);
  }

 private:
  void redraw(std::string text) {
    if (!rows_.empty()) std::printf("\x1b[%zuF", rows_.size());
    rows_.push_back(std::move(text));
    if (rows_.size() > kRowsOnScreen) rows_.pop_front();
    for (const std::string& row : rows_) std::printf("%s\x1b[K\n", row.c_str());
  }

  std::deque<std::string> rows_;
  std::string state_;
  Instant last_print_ = kLongAgo;
};

bool anything_runs(LocalPod& pod) {
  pod.find_programs();
  return std::ranges::any_of(pod.servers(), [&](const server::LocalServer& server) {
    return pod.pid(server.id, Half::kProcess) || pod.pid(server.id, Half::kMemory);
  });
}

auto client_of(const LocalPod& pod) {
  client::Options options{.token = pod.tokens().read, .call_timeout = 2s};
  for (const server::LocalServer& server : pod.servers()) options.servers.push_back(server.grpc);
  if (pod.options().tls) options.tls = {server::read_file(pod.ca_file()).value_or("")};
  return client::Client::open(std::move(options));
}

// The pod's options have only the number that it began with.
uint32_t shards_of(const LocalPod& pod) {
  const auto client = client_of(pod);
  if (!client) return pod.options().shards;
  const auto ping = (*client)->ping();
  return ping ? ping->shards() : pod.options().shards;
}

}  // namespace

void introduce(const LocalPod& pod, bool detached) {
  const server::PodOptions& options = pod.options();
  const auto servers = std::ranges::count(pod.servers(), false, &server::LocalServer::removed);
  const std::string tenure = shell_word(program_invocation_name);
  const std::string dir = shell_word(pod.dir());
  std::string text = fmt::format(
      "Pod {0} is up: {1} processes and {1} memory hosts, {2} shards, an epoch every {3} ms.\n"
      "A process counts as dead after {4} ms of silence.\n\n"
      "  Live page    {5}://{6}/#token={7}\n"
      "  Look inside  {8} status --dir {9}\n"
      "  Kill most    {8} fault --dir {9} kill --pick random:{10} --for-ms 10000\n"
      "  Stop         {11}\n",
      server::to_text(pod.layout().shape().pod), servers, shards_of(pod), options.epoch_ms,
      options.timeout_ms, options.tls ? "https" : "http", pod.servers().front().http,
      pod.tokens().read, tenure, dir, servers * 3 / 4,
      detached ? fmt::format("{} down --dir {}", tenure, dir) : "Ctrl-C");
  if (!detached) text += "\n    epoch      settle   processes   memories   shards\n";
  std::fputs(text.c_str(), stdout);
  std::fflush(stdout);
}

Result<> show_epochs(LocalPod& pod, const Interrupt& interrupt) {
  const auto client = client_of(pod);
  if (!client) return tl::unexpected(client.error());

  // Status asks every cell, so a large pod or a short epoch is not shown every epoch.
  const pod::Layout& layout = pod.layout();
  const Duration least_gap = std::max<Duration>(50ms, layout.servers() * 1ms);
  const Duration after_tick = std::min<Duration>(layout.shape().epoch * 3 / 4, 1s);
  Screen screen;
  for (Epoch epoch = std::max(layout.epoch_at(wall_now()), Epoch(1));
       interrupt.sleep_until(layout.tick_of(epoch) + after_tick);
       epoch = std::max(epoch + 1, layout.epoch_at(wall_now() + least_gap))) {
    const auto status = (*client)->status();
    if (!status && !anything_runs(pod)) break;
    screen.show(status ? row_of(*status, epoch)
                       : Row{fmt::format("{:>9}", "?"), "  no process answers"});
  }
  return {};
}

}  // namespace tenure::cli
