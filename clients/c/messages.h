// The messages of Serve. They are read and written with protozero, which is all headers, so a
// daemon needs no runtime of Protocol Buffers.
#pragma once

#include <optional>
#include <protozero/pbf_reader.hpp>
#include <set>
#include <string>
#include <vector>

#include "tenure/serve.h"

namespace tenure::serve {

std::string hello(uint32_t server, uint32_t ttl_ms, const std::string& resume, uint64_t last_id,
                  uint64_t nonce, bool keeps_sets);
std::string farewell();

// What the daemon has asked for and has yet to leave, as encoded requests with rising ids.
class Requests {
 public:
  // Returns the id that its answer will have.
  uint64_t change_set(uint32_t shard, uint64_t token, const tenure_set& set);
  void taken_over(uint32_t shard, uint64_t token);
  void out_of_sync(uint32_t server);
  void release(uint32_t shard, uint64_t token);
  void resign(uint32_t shard, uint64_t token);

  bool empty() const { return requests_.empty(); }
  bool is_overfull() const;
  // Each has then been sent, as far as the next Hello is concerned.
  std::vector<std::string> take();
  uint64_t last_taken_id() const { return last_taken_id_; }

 private:
  void begin_request();
  std::string& with_room();
  void write_tenure(protozero::pbf_tag_type field, uint32_t shard, uint64_t token);
  void follow_out_of_sync();

  size_t bytes_ = 0;  // Of all but the last.
  std::vector<std::string> requests_;
  std::set<uint32_t> out_of_sync_;  // A daemon may repeat it for each shard that it gains.
  std::set<uint32_t> changed_;      // The shards of the last request's changes.
  std::set<uint32_t> resigned_;     // Likewise, of its resignations.
  uint64_t last_taken_id_ = 0;
};

// Where the process that has taken a stream belongs.
struct Place {
  uint64_t first_pod = 0;
  uint64_t machine = 0;
};

// From a stream's first response, if that says so. It throws as Events does.
std::optional<Place> place_in(std::string_view response);

// Reads the events of one response, whether they come singly or in columns. It throws a
// protozero::exception if the response is malformed.
class Events {
 public:
  // Returns the response's `resume`.
  std::string begin(std::string_view response);
  bool has_unread() const { return unread_ || !columns_.shards.empty(); }
  // False if there are no more. The event's reason lasts until the next call.
  bool next(tenure_event& event);

 private:
  using Column = std::string_view;  // The varints that are still to be read.
  struct Columns {
    Column shards, tokens, versions, borns, ids, sizes, servers, home_sizes, homes, are_new;
  };

  void read_field(protozero::pbf_reader& in);
  void read_columns(protozero::pbf_reader in);
  void step_in_columns(tenure_event& event);

  std::string response_;
  protozero::pbf_reader unread_;  // Of that.
  Columns columns_;               // What is left of the last event's.
  tenure_event last_{};  // That event. It has the id of the request, and not of the change.
  std::string reason_;
};

}  // namespace tenure::serve
