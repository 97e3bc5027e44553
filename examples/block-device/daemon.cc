// block-daemon CONFIG SERVER FOLDER: one server's storage. It keeps its copies in FOLDER, and is
// the primary of those volumes for which the pod names it. Any signal may end it at any moment.
//
// The replica library decides everything about copies. One thread hands it what comes from the
// network and the disk, and passes its actions on to those two.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <tenure/replica.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <unordered_map>

#include "config.h"
#include "descriptors.h"
#include "disk.h"
#include "network.h"
#include "openings.h"
#include "pacer.h"
#include "packing.h"

namespace block {
namespace {

// For each volume. A try that its gateway has given up stays open until the volume answers.
constexpr uint16_t kMostOpenWrites = 16;
constexpr uint16_t kMostOpenReads = 256;
// A fill hashes a whole volume at both ends, so each one takes much from the clients.
constexpr uint32_t kMostFills = 2;

// With no destructors, since other threads may be at work.
[[noreturn]] void exit_with(const std::string& why) {
  fmt::print(stderr, "block-daemon: {}\n", why);
  std::_Exit(2);
}

const char* or_null(const std::string& text) { return text.empty() ? nullptr : text.c_str(); }

class Daemon {
 public:
  // A second start fails on the address or the folder, and so does not end the first's run.
  Daemon(const Config& config, uint32_t server, const std::filesystem::path& folder)
      : config_(config),
        // The other half is for the copies and the other daemons.
        network_(config, server, make_room_for_descriptors() / 2,
                 std::bind_front(&Daemon::take_request, this),
                 std::bind_front(&Daemon::take_message, this)),
        disk_(config, folder),
        replica_(open_replica(server)),
        pacer_(config.volumes.size()),
        traffic_(config.volumes.size()) {
    for (const Volume& volume : config.volumes) {
      const tenure_stamp stamp = disk_.stamp(volume.id);
      if (stamp.token != 0) tenure_replica_load(replica_, volume.id, &stamp);
    }
  }

  [[noreturn]] void run() {
    network_.listen();
    network_.wake_while_readable(tenure_replica_fd(replica_));
    network_.wake_for_each_write(disk_.bell());
    for (;; network_.turn()) {
      for (const auto& [job, result] : disk_.take_done()) {
        tenure_replica_finish(replica_, job, result.data.data(), result.data.size(),
                              result.is_last);
      }
      for (const auto& [caller, opening] : std::exchange(held_openings_, {}))
        take_request(caller, {opening});
      tenure_action action{};
      int found = 0;
      while ((found = tenure_replica_next(replica_, &action)) > 0) carry_out(action);
      disk_.wake_threads();
      if (found < 0) {
        exit_with(fmt::format("the pod has ended its run: {}", tenure_replica_error(replica_)));
      }
      pacer_.await_turn();
    }
  }

 private:
  struct Traffic {
    uint16_t open_writes = 0;
    uint16_t open_reads = 0;
    Openings openings;
  };
  struct Call {
    uint32_t volume = 0;
    bool is_write = false;
    uint64_t openings = 0;  // Of its volume, when it came.
  };

  tenure_replica* open_replica(uint32_t server) {
    const std::string others = fmt::format("{}", fmt::join(config_.pod.servers, ","));
    const tenure_replica_options options{
        .pod = {.address = config_.pod.servers.at(server).c_str(),
                .server = server,
                .ttl_ms = static_cast<uint32_t>(config_.keepalive_ttl.count()),
                .token = or_null(config_.pod.token),
                .pod_id = or_null(config_.pod.pod_id),
                .ca_file = or_null(config_.ca_file)},
        .other_addresses = others.c_str(),
        .min_copies = config_.least_copies,
        .patience_ms = static_cast<uint32_t>(config_.copy_timeout.count()),
        .most_fills = kMostFills,
        .serves = [](void* self, uint32_t shard,
                     uint64_t born) { return static_cast<Daemon*>(self)->serves(shard, born); },
        .context = this,
        // A Copy knows by its own label when to spare its file.
        .sets_copies_aside = true};
    return tenure_replica_open(&options);
  }

  // A shard with another birth is not the volume that the files and the clients belong to.
  bool serves(uint32_t shard, uint64_t born) {
    if (shard >= config_.volumes.size()) {
      if (std::exchange(other_births_[shard], born) != born) {
        spdlog::warn(
            "this server is asked to keep volume {}, which its configuration lacks. Add it, and "
            "start this daemon again",
            shard);
      }
      return false;
    }
    const Volume& volume = config_.volumes[shard];
    if (born != volume.born && std::exchange(other_births_[shard], born) != born) {
      spdlog::warn(
          "the shard of volume {3} was born in epoch {0}, not {4}. Give the volume `\"born\": "
          "{0}`, "
          "and start its daemons and gateways again. It is then empty, unless you first rename "
          "each {1} to {2}",
          born, volume.file_name(), Volume{.id = shard, .born = born}.file_name(), shard,
          volume.born);
    }
    return born == volume.born;
  }

  std::optional<Kind> refusal_of(const Message& request) const {
    const Header& asked = request.header;
    const size_t data_bytes = asked.kind == Kind::kWrite ? asked.length : 0;
    if ((asked.kind > Kind::kPreempt && asked.kind != Kind::kLabel) ||
        asked.volume >= config_.volumes.size() || asked.length > kMostBytes ||
        request.data.size() != data_bytes) {
      return Kind::kRefused;
    }
    const Volume& volume = config_.volumes[asked.volume];
    if (asked.born != volume.born)
      return asked.born < volume.born ? Kind::kDeleted : Kind::kRefused;
    if (asked.offset > volume.bytes || asked.length > volume.bytes - asked.offset) {
      return Kind::kBeyondEnd;
    }
    const Traffic& traffic = traffic_[asked.volume];
    const bool is_read = !asked.is_for_writing() || traffic.openings.have_overtaken(asked);
    const bool is_busy =
        is_read ? traffic.open_reads == kMostOpenReads : traffic.open_writes == kMostOpenWrites;
    return is_busy ? std::optional(Kind::kRefused) : std::nullopt;
  }

  // A caller has one request at a time, so its id serves as that of the call.
  void take_request(uint64_t caller, const Message& request) {
    if (const auto refusal = refusal_of(request)) return network_.reply(caller, {*refusal});
    Header header = request.header;
    Traffic& traffic = traffic_[header.volume];
    Openings& openings = traffic.openings;
    if (header.is_opening()) {
      if (openings.must_wait()) return held_openings_.push_back({caller, header});
      openings.add();
      tenure_replica_withdraw_writes(replica_, header.volume);
    }
    // A write with an old ticket becomes a read, whose answer has the present one.
    const bool is_write = header.is_for_writing() && !openings.have_overtaken(header);
    if (is_write) openings.note_write();
    header.follows_opening = openings.is_any_untold() ? 1 : 0;
    header.unanswered = traffic.open_writes;
    ++(is_write ? traffic.open_writes : traffic.open_reads);
    calls_[caller] = {header.volume, is_write, openings.count()};
    std::string call;
    put(call, header);
    if (is_write) call += request.data;
    const auto submit = is_write ? tenure_replica_write_born : tenure_replica_read_born;
    submit(replica_, caller, header.volume, header.born, call.data(), call.size());
  }

  void answer(const tenure_action& action) {
    const Call call = calls_.extract(action.id).mapped();
    Traffic& traffic = traffic_[call.volume];
    --(call.is_write ? traffic.open_writes : traffic.open_reads);
    if (action.outcome != TENURE_DONE) return network_.reply(action.id, {Kind::kRefused});
    if (call.is_write) traffic.openings.note_told(call.openings);
    std::string_view result(action.data, action.size);
    auto header = take<Header>(result);
    traffic.openings.describe_in(header);
    if (header.kind == Kind::kStale) traffic.openings.await_write();
    network_.reply(action.id, header, result);
  }

  void take_message(uint32_t server, std::string_view message) {
    const char* error = tenure_replica_receive(replica_, server, message.data(), message.size());
    if (error != nullptr) spdlog::warn("{}", error);
  }

  void carry_out(const tenure_action& action) {
    const std::string_view data(action.data, action.size);
    if (action.kind == TENURE_DO_SEND) {
      network_.send(action.server, data);
    } else if (action.kind == TENURE_DO_ANSWER) {
      answer(action);
    } else if (action.kind == TENURE_DO_LOG) {
      spdlog::warn("{}", data);
    } else if (action.kind >= TENURE_DO_WRITE && action.kind <= TENURE_DO_APPLY_PIECE) {
      disk_.begin(action);
      pacer_.note_use(action.shard);
    }
  }

  const Config& config_;
  Network network_;
  Disk disk_;
  tenure_replica* const replica_;
  Pacer pacer_;
  std::vector<Traffic> traffic_;                                        // By volume.
  std::vector<std::pair<uint64_t, Header>> held_openings_;              // With their callers.
  std::unordered_map<uint64_t, Call> calls_;                            // By caller.
  std::unordered_map<uint32_t, std::optional<uint64_t>> other_births_;  // As last logged.
};

}  // namespace
}  // namespace block

int main(int argc, char** argv) try {
  if (argc != 4) throw std::runtime_error("usage: block-daemon CONFIG SERVER FOLDER");
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is only a lack of room.
  const auto config = block::Config::read(argv[1]);
  const uint32_t server = std::strtoul(argv[2], nullptr, 10);
  if (std::to_string(server) != argv[2]) throw std::runtime_error("SERVER must be a server's id");
  if (server >= std::min(config.daemons.size(), config.pod.servers.size())) {
    throw std::runtime_error("both the pod and `daemons` must have that server");
  }
  // It is never destroyed, since the disk's threads use it to the end.
  (new block::Daemon(config, server, std::filesystem::absolute(argv[3])))->run();
} catch (const std::exception& error) {
  block::exit_with(error.what());
}
