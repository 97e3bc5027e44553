#include "pod/map/map_cache.h"

#include "pod/map/old_maps.h"

namespace tenure::pod {
namespace {

using memory::Region;

constexpr uint32_t kHeadBytes = 24;

// Ids are never given up, and no server changes its cell. All that is kept by id relies on that.
bool extends(const PodMap& newer, const PodMap& older) {
  return newer.servers.size() >= older.servers.size() &&
         std::ranges::equal(older.servers, std::span(newer.servers).first(older.servers.size()), {},
                            &PodMap::Server::cell, &PodMap::Server::cell);
}

}  // namespace

void MapCache::offer(PodMap map) {
  if (map.version <= version() || !map.may_belong_to(context_.layout.shape().pod)) return;
  if (is_stub(map)) return;
  if (context_.self.value >= map.servers.size()) {
    is_left_out_ = true;
    return;
  }
  if (bequest_ || !extends(map, context_.layout.map())) {
    bequest_ = std::move(map);
    stop_at_ = std::min(stop_at_, context_.now() + context_.tuning.timeout * 2);
    return;
  }
  auto layout = context_.layout.with(std::move(map));
  if (!layout) return;
  newer_ = *std::move(layout);
  adopted_at_ = context_.now();
}

void MapCache::hear_of(uint64_t heard, ServerId from) {
  const Instant now = context_.now();
  if (heard <= version()) return;
  if (wanted_ <= version()) reread_after_ = now + context_.pace.beat;
  wanted_ = std::max(wanted_, heard);
  if (now < ask_after_) return;
  ask_after_ = now + context_.pace.beat - context_.pace.retry;
  if (from.value < context_.layout.servers()) {
    batcher_.send({from}, encode(Item(MapNews{.version = version()})));
  }
}

void MapCache::seek(uint64_t logged, CellId cell) {
  if (logged <= std::max(version(), sought_)) return;
  sought_ = logged;
  wanted_ = std::max(wanted_, logged);
  reread_after_ = kLongAgo;
  tend_notices(cell, false);
}

void MapCache::take(const Path& from, const MapNews& news) {
  const PodMap& own = context_.layout.map();
  if (news.version < own.version && !news.map) {
    batcher_.send(from, encode(Item(MapNews{own.version, encode(own)})));
  } else if (news.map && news.version > version()) {
    if (auto map = decode<PodMap>(*news.map)) offer(*std::move(map));
    ask_after_ = kLongAgo;
  }
}

void MapCache::tend_notices(CellId cell, bool responsible) {
  if (is_left_out_) return observer_.on_left_out_of_map();
  if (context_.now() >= stop_at_) return observer_.on_map_forgotten();
  // If asking has not helped, the other may be dead, or cut off, or a server yet unknown.
  if (wanted_ > version() && context_.now() >= reread_after_) {
    reread_after_ = context_.now() + context_.pace.beat - context_.pace.retry;
    for (auto& [memory, notice] : notices_) notice.version.reset();
  }
  responsible |= bequest_ || context_.now() - adopted_at_ > context_.tuning.timeout * 2;
  for (const ServerId memory : context_.layout.servers_in(cell)) {
    Notice& notice = notices_[memory];
    if (memories_.contact(memory) == Contact::kSilent) {
      notice = {};
      continue;
    }
    const Incarnation incarnation = memories_.last_info(memory).incarnation;
    if (notice.incarnation != incarnation) notice = {incarnation};
    const bool settled =
        notice.version && *notice.version <= version() &&
        (!responsible || (*notice.version == version() && !notice.lacks_generation));
    if (settled || context_.now() < notice.busy_until) continue;
    notice.busy_until = context_.now() + context_.tuning.timeout;
    read_heads(memory, responsible);
  }
}

void MapCache::read_heads(ServerId memory, bool responsible) {
  const auto heads = std::make_shared<std::vector<Head>>();
  for (const Region buffer : {Region::kBuffer0, Region::kBuffer1}) {
    memories_.post(
        memory, Memories::kGroupLane, memory::Read{{kNoticeSpace, buffer}, kHeadBytes},
        lifetime_.watch(), [=, this](Answer& answer) {
          if (!answer.ok()) return;
          Reader in(answer.data);
          heads->push_back({in.fixed<uint64_t>(), in.fixed<uint64_t>(), in.fixed<uint64_t>()});
          if (heads->size() < 2) return;
          const bool second = heads->back().version > heads->front().version;
          const Head newest = (*heads)[second];
          notices_[memory].version = newest.version;
          notices_[memory].busy_until = kLongAgo;
          notices_[memory].lacks_generation =
              Generation(answer.highest_key.generation) < context_.tuning.generation;
          const bool is_behind = newest.version < map_for_notices().version;
          if (responsible && notices_[memory].lacks_generation && !is_behind) mark(memory, answer);
          if (newest.version > version() || (responsible && newest.version == version())) {
            read_map(memory, second ? Region::kBuffer1 : Region::kBuffer0, newest, responsible);
          } else if (responsible && is_behind) {
            write_map(memory, second ? Region::kBuffer0 : Region::kBuffer1, answer);
          }
        });
  }
}

// A process that waits for its release learns the generation from the notices' keys.
void MapCache::mark(ServerId memory, const Answer& found) {
  const memory::Key key{found.highest_key.major, found.highest_key.minor + 1,
                        context_.tuning.generation.value};
  memories_.post(memory, Memories::kGroupLane, memory::Grant{kNoticeSpace, found.incarnation, key},
                 {}, {});
  notices_[memory].busy_until = context_.now() + context_.tuning.timeout;
}

// A notice that is damaged is written again, or the damage would add up until none was left.
void MapCache::read_map(ServerId memory, Region buffer, Head head, bool responsible) {
  if (head.version == 0) return;
  const auto length =
      static_cast<uint32_t>(std::min<uint64_t>(head.size, memory::kMaxOpBytes - kHeadBytes));
  memories_.post(memory, Memories::kGroupLane,
                 memory::Read{{kNoticeSpace, buffer, kHeadBytes}, length}, lifetime_.watch(),
                 [=, this](Answer& answer) {
                   if (!answer.ok() || head.version < version()) return;
                   const bool sound =
                       checksum(answer.data, context_.layout.shape().pod.value) == head.checksum;
                   auto map = sound ? decode<PodMap>(answer.data) : std::nullopt;
                   // The map that a restored pod begins with has no stamps either.
                   if (map && is_stub(*map) && *map != context_.layout.map()) map.reset();
                   if (map && map->version == head.version) return offer(*std::move(map));
                   if (responsible && map_for_notices().version > 0)
                     write_map(memory, buffer, answer);
                 });
  notices_[memory].busy_until = context_.now() + context_.tuning.timeout;
}

// The version is the key, so no older map can follow. The head goes last, and so never announces a
// map that is not all there.
void MapCache::write_map(ServerId memory, Region buffer, const Answer& found) {
  const PodMap& map = map_for_notices();
  Bytes body = encode(map);
  Bytes head;
  put_fixed(head, map.version);
  put_fixed<uint64_t>(head, body.size());
  put_fixed(head, checksum(body, context_.layout.shape().pod.value));

  const memory::Key key{map.version, found.highest_key.minor + 1, context_.tuning.generation.value};
  const auto post = [&](memory::Verb verb, Lifetime::Watch caller = {}, OnAnswer done = {}) {
    memories_.post(memory, Memories::kGroupLane, std::move(verb), caller, std::move(done));
  };
  post(memory::Grant{kNoticeSpace, found.incarnation, key});
  post(memory::Write{
      {kNoticeSpace, buffer, kHeadBytes}, std::move(body), {{found.incarnation, key, 0}}});
  post(memory::Write{{kNoticeSpace, buffer}, head, {{found.incarnation, key, 1}}},
       lifetime_.watch(), [this, memory, key](Answer& answer) {
         if (answer.ok()) notices_[memory] = {answer.incarnation, key.major};
       });
  notices_[memory].busy_until = context_.now() + context_.tuning.patience;
}

}  // namespace tenure::pod
