// An nbdkit plugin that offers each volume as the export with its number for a name. It sends each
// request to the primary in its local table, and again elsewhere as soon as the table changes. So a
// client's connection never breaks, and nobody's reconnect loop comes into play.
#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>
#include <tenure/client.h>
#include <tenure/primaries.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <map>
#include <mutex>
#include <utility>

#include "config.h"
#include "wire.h"

namespace block {
namespace {

using namespace std::chrono_literals;
using tenure::client::Client;
using tenure::client::Primaries;

// Before it asks again. A new primary may hear of its volume a moment after the gateway does.
constexpr std::chrono::nanoseconds kRetryPause = 1ms;
// Before it tries a new connection to a primary that stays silent and is not replaced.
constexpr auto kLongestSilence = 5s;

// One volume, for all its NBD connections. It has one request in flight.
class Export {
 public:
  Export(const Config& config, const Volume& volume, const Primaries& table)
      : config_(config), volume_(volume), table_(table) {}

  uint64_t bytes() const { return volume_.bytes; }

  // A client has attached, which may have written through another gateway.
  void attach() {
    ++clients_;
    is_writer_ = false;
  }

  // A connection holds a place at its daemon. If the lock is taken, a new client has come.
  void detach() {
    if (--clients_ > 0) return;
    if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) connection_ = {};
  }

  // These two wait for as long as the volume has no primary. Empty or false: nbdkit has been told
  // what is wrong.
  std::optional<Message> read(uint64_t offset, uint32_t length) {
    const std::lock_guard lock(mutex_);
    return call({{.kind = Kind::kClientRead, .offset = offset, .length = length}}).reply;
  }

  bool write(uint64_t offset, const std::string& data) {
    const std::lock_guard lock(mutex_);
    // With an old count, others' writes from long ago would seem to have come since the first try.
    if (!is_writer_ && !call({{.kind = Kind::kClientRead}}).reply) return false;
    const uint32_t length = data.size();
    while (true) {
      const uint64_t follows = version_.writes;
      const auto [reply, was_repeated] =
          call({{.kind = Kind::kClientWrite, .offset = offset, .length = length}, data});
      if (!reply) return false;
      if (reply->header.kind == Kind::kDone || reply->data == data) return is_writer_ = true;
      // A try that was not answered may have been done, and then written over. To do it again would
      // undo that. If there has been only one write, it was another, since the bytes differ.
      if (was_repeated && version_.writes > follows + 1) {
        fail("was written through another gateway while a write's outcome was unknown");
        return false;
      }
    }
  }

 private:
  struct Outcome {
    std::optional<Message> reply;
    bool was_repeated = false;
  };

  Outcome call(Message request) {
    request.header.volume = volume_.id;
    request.header.born = volume_.born;
    request.header.version = version_;
    for (bool is_repeat = false;; is_repeat = true) {
      // It fails if the client has left, or if nbdkit is stopping. So a write names only a count
      // from its client's lifetime, and cannot follow those of the client's successor.
      if (nbdkit_nanosleep(0, is_repeat ? kRetryPause.count() : 0) < 0) return {};
      auto reply = try_primary(request);
      if (!reply || reply->header.kind == Kind::kRefused) continue;
      if (reply->header.kind == Kind::kDeleted) {
        fail("was deleted. To reach the one that has its number, start a gateway with its `born`");
        return {};
      }
      if (reply->header.version.writes < version_.writes) {
        fail("has gone back in time: every copy in sync has old files");
        return {};
      }
      if (reply->header.version.writes > version_.writes) is_writer_ = false;
      version_ = reply->header.version;
      return {std::move(reply), is_repeat};
    }
  }

  void fail(const char* why) const {
    nbdkit_error("volume %u %s", volume_.id, why);
    nbdkit_set_error(EIO);
  }

  std::optional<Message> try_primary(const Message& request) {
    // While the pod names nobody, the last primary may still be obeyed. And a table that is behind,
    // or has ended, may never show the next. Either is one of the homes.
    const int32_t named = primary();
    const bool is_news = std::exchange(named_, named) != named;
    const bool is_known = named >= 0 && (is_news || table_.owner(volume_.id));
    const int32_t server = is_known ? named : volume_.homes[guess_ % volume_.homes.size()];
    if (server >= std::ssize(config_.daemons)) return std::nullopt;
    if (std::exchange(server_, server) != server || connection_.broken()) {
      connection_ = Connection::dial(config_.daemons[server], config_.key_of(server));
    }
    connection_.send(request);
    const auto deadline = std::chrono::steady_clock::now() + kLongestSilence;
    auto reply = connection_.receive(
        [&] { return primary() != named || std::chrono::steady_clock::now() > deadline; });
    // Or a late reply would be taken for that of the next request.
    if (!reply) connection_ = {};
    guess_ = std::ranges::find(volume_.homes, server) - volume_.homes.begin();
    if (!reply || reply->header.kind == Kind::kRefused) ++guess_;
    return reply;
  }

  // However old the table is. A primary that has been replaced can only refuse.
  int32_t primary() const {
    return table_.last_known(volume_.id).value_or(Primaries::Owner{}).primary;
  }

  const Config& config_;
  const Volume& volume_;
  const Primaries& table_;
  std::atomic<int> clients_ = 0;
  std::mutex mutex_;
  int32_t named_ = -1;  // By the table, at the last try.
  int32_t server_ = -1;
  Connection connection_;
  size_t guess_ = 0;  // Among the homes: the last that served, or the next to try.
  Version version_;   // The newest that a primary has told of.
  std::atomic<bool> is_writer_ = false;  // The last write was this gateway's, as far as it knows.
};

struct Gateway {
  Config config;
  std::unique_ptr<Client> pod;
  std::unique_ptr<Primaries> table;
  std::map<std::string, Export> exports;
};
std::optional<Gateway> gateway;

int complain(const std::string& message) {
  nbdkit_error("%s", message.c_str());
  return -1;
}

int configure(const char* key, const char* value) try {
  if (std::strcmp(key, "config") != 0) return complain("the only parameter is config=FILE");
  gateway.emplace().config = Config::read(value);
  return 0;
} catch (const std::exception& error) {
  return complain(error.what());
}

// No sooner, since the client has threads.
int after_fork() {
  auto pod = Client::open(gateway->config.pod);
  if (!pod) return complain(pod.error());
  gateway->pod = std::move(*pod);
  auto table = Primaries::follow(*gateway->pod);
  if (!table) return complain("cannot reach the pod: " + table.error().error_message());
  gateway->table = std::move(*table);
  for (const Volume& volume : gateway->config.volumes) {
    gateway->exports.try_emplace(std::to_string(volume.id), gateway->config, volume,
                                 *gateway->table);
  }
  return 0;
}

void* open_export(int /*readonly*/) {
  const char* name = nbdkit_export_name();
  const auto found = gateway->exports.find(name ? name : "");
  if (found == gateway->exports.end()) {
    complain("an export's name must be the number of a volume");
    return nullptr;
  }
  found->second.attach();
  return &found->second;
}

int read_bytes(void* handle, void* buffer, uint32_t count, uint64_t offset, uint32_t /*flags*/) {
  for (uint64_t done = 0; done < count; done += kMostBytes) {
    const uint32_t length = std::min<uint64_t>(kMostBytes, count - done);
    const auto reply = static_cast<Export*>(handle)->read(offset + done, length);
    if (!reply) return -1;
    reply->data.copy(static_cast<char*>(buffer) + done, length);
  }
  return 0;
}

int write_bytes(void* handle, const void* buffer, uint32_t count, uint64_t offset,
                uint32_t /*flags*/) {
  const std::string_view bytes(static_cast<const char*>(buffer), count);
  for (uint64_t done = 0; done < count; done += kMostBytes) {
    const std::string data(bytes.substr(done, kMostBytes));
    if (!static_cast<Export*>(handle)->write(offset + done, data)) return -1;
  }
  return 0;
}

nbdkit_plugin describe() {
  nbdkit_plugin plugin{};
  plugin.name = "tenure";
  plugin.config = configure;
  plugin.config_complete = [] { return gateway ? 0 : complain("give config=FILE"); };
  plugin.config_help = "config=FILE  The pod, the storage daemons and the volumes.";
  plugin.magic_config_key = "config";
  plugin.after_fork = after_fork;
  plugin.cleanup = [] { gateway.reset(); };
  plugin.open = open_export;
  plugin.close = [](void* handle) { static_cast<Export*>(handle)->detach(); };
  plugin.get_size = [](void* handle) -> int64_t { return static_cast<Export*>(handle)->bytes(); };
  plugin.pread = read_bytes;
  plugin.pwrite = write_bytes;
  // A write is on the disk of every copy in sync before it returns, so these have nothing to do.
  plugin.flush = [](void*, uint32_t) { return 0; };
  plugin.can_multi_conn = [](void*) { return 1; };
  return plugin;
}

nbdkit_plugin plugin = describe();

}  // namespace
}  // namespace block

#define THREAD_MODEL NBDKIT_THREAD_MODEL_SERIALIZE_REQUESTS
NBDKIT_REGISTER_PLUGIN(block::plugin)
