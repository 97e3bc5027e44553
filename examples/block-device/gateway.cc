// An nbdkit plugin that offers each volume as the export with its number for a name, to which a
// writer may have to add a key. A client's connection outlasts any change of the primary.
#define NBDKIT_API_VERSION 2
#include <nbdkit-plugin.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>
#include <system_error>
#include <utility>

#include "attachment.h"
#include "config.h"
#include "descriptors.h"
#include "export_name.h"

namespace block {
namespace {

struct Gateway {
  Config config;
  std::optional<Directory> directory;
  std::map<uint32_t, Export> exports;
  // nbdkit closes no handle once it is stopping, and their threads use all of the above.
  std::mutex attachments_mutex;
  std::map<void*, std::unique_ptr<Attachment>> attachments;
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
int after_fork() try {
  make_room_for_descriptors();
  gateway->directory.emplace(gateway->config);
  for (const Volume& volume : gateway->config.volumes) {
    gateway->exports.try_emplace(volume.id, volume);
  }
  return 0;
} catch (const std::exception& error) {
  return complain(error.what());
}

int list_exports(int /*readonly*/, int /*is_tls*/, nbdkit_exports* exports) {
  for (const Volume& volume : gateway->config.volumes) {
    if (nbdkit_add_export(exports, ExportName{volume.id}.text().c_str(), nullptr) < 0) return -1;
  }
  return 0;
}

void* open_export(int /*readonly*/) {
  const char* text = nbdkit_export_name();
  const auto name = ExportName::parse(text ? text : "");
  if (!name || !gateway->exports.contains(name->volume)) {
    complain("an export's name must be the number of a volume, or what block-preempt printed");
    return nullptr;
  }
  auto attachment = std::make_unique<Attachment>(gateway->config, gateway->exports.at(name->volume),
                                                 *gateway->directory);
  if (!attachment->open(name->key)) return nullptr;
  void* const handle = attachment.get();
  const std::lock_guard lock(gateway->attachments_mutex);
  gateway->attachments.emplace(handle, std::move(attachment));
  return handle;
}

void close_export(void* handle) {
  const std::lock_guard lock(gateway->attachments_mutex);
  gateway->attachments.erase(handle);
}

int read_bytes(void* handle, void* buffer, uint32_t count, uint64_t offset, uint32_t /*flags*/) {
  for (uint64_t done = 0; done < count; done += kMostBytes) {
    const uint32_t length = std::min<uint64_t>(kMostBytes, count - done);
    const auto reply = static_cast<Attachment*>(handle)->read(offset + done, length);
    if (!reply) return -1;
    reply->data.copy(static_cast<char*>(buffer) + done, length);
  }
  return 0;
}

int write_bytes(void* handle, const void* buffer, uint32_t count, uint64_t offset,
                uint32_t /*flags*/) try {
  const std::string_view bytes(static_cast<const char*>(buffer), count);
  for (uint64_t done = 0; done < count; done += kMostBytes) {
    const std::string data(bytes.substr(done, kMostBytes));
    if (!static_cast<Attachment*>(handle)->write(offset + done, data)) return -1;
  }
  return 0;
} catch (const std::system_error& error) {
  return complain(std::string("cannot start a thread, so allow more: ") + error.what());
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
  plugin.list_exports = list_exports;
  plugin.open = open_export;
  plugin.close = close_export;
  plugin.get_size = [](void* handle) -> int64_t {
    return static_cast<Attachment*>(handle)->bytes();
  };
  plugin.pread = read_bytes;
  plugin.pwrite = write_bytes;
  plugin.flush = [](void* handle, uint32_t) {
    return static_cast<Attachment*>(handle)->flush() ? 0 : -1;
  };
  return plugin;
}

nbdkit_plugin plugin = describe();

}  // namespace
}  // namespace block

// With threads for each connection, nbdkit fails some of the requests that precede a disconnection.
#define THREAD_MODEL NBDKIT_THREAD_MODEL_SERIALIZE_REQUESTS
NBDKIT_REGISTER_PLUGIN(block::plugin)
