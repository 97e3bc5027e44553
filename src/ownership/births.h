// The records that create and delete shards. Each birth and each death is a hop: it decides the
// shard's next instance, and puts that in force at once. So watches and tables learn of it as they
// do of a failover, and no token of a deleted shard is as high as any of its successor's.
#pragma once

#include "ownership/candidate_set.h"
#include "ownership/value.h"

namespace tenure::ownership {

// The caller draws one for each shard that it wants, and repeats it in every try. It is never 0.
using RequestId = Strong<struct ShardRequestTag, uint64_t>;

struct Birth {
  uint32_t index = 0;  // It may lie beyond the table, which then grows.
  RequestId request;
  ServerList servers;  // Its first set.
  int32_t primary = kNoPrimary;
  // The instance that it decides. A reader could not work that out beyond a hole in the log, and
  // stores name their data by it. It is 0 in a record from before format 6.
  Epoch born;
};

// Their indexes rise.
struct Births : std::vector<Birth> {
  using vector::vector;
};

// A request of which no later try creates a shard in this group.
struct RefusedRequest {
  RequestId request;
  std::optional<uint32_t> elsewhere;  // The one number, of another group, that it may still create.
  TENURE_FIELDS(request)
};

// Format 3 has no `elsewhere`, so those of a list are stored after it. Empty if it has none.
template <typename List>
std::vector<std::optional<uint32_t>> numbers_elsewhere(const List& requests) {
  std::vector<std::optional<uint32_t>> numbers;
  numbers.reserve(requests.size());
  for (const auto& request : requests) numbers.push_back(request.elsewhere);
  while (!numbers.empty() && !numbers.back()) numbers.pop_back();
  return numbers;
}

template <typename List>
void get_numbers_elsewhere(Reader& in, List& requests) {
  std::vector<std::optional<uint32_t>> numbers;
  if (!in.rest().empty()) tenure::get(in, numbers);
  if (numbers.size() > requests.size()) return in.fail();
  for (size_t place = 0; place < numbers.size(); ++place)
    requests[place].elsewhere = numbers[place];
}

struct Deaths {
  std::vector<uint32_t> indexes;  // Rising.
  // The last epoch for which a proposal may have been made before this record.
  Epoch barred_through;
  std::vector<RefusedRequest> refused;
  TENURE_FIELDS(indexes, barred_through, refused)
};

}  // namespace tenure::ownership

// Most records have one birth, so there is no count. It must be the last thing in its bytes.
template <>
struct tenure::Codec<tenure::ownership::Births> {
  // No row has this bit in its index. It is set there if the `born` follows.
  static constexpr uint32_t kHasBorn = 1 << 20;

  static void put(Bytes& out, const ownership::Births& births) {
    for (const ownership::Birth& birth : births) {
      const bool has_born = birth.born != Epoch();
      tenure::put(out, birth.index | (has_born ? kHasBorn : 0));
      if (has_born) tenure::put(out, birth.born);
      put_fixed(out, birth.request.value);
      tenure::put(out, birth.servers);
      tenure::put(out, birth.primary);
    }
  }
  static void get(Reader& in, ownership::Births& births) {
    births.clear();
    while (!in.rest().empty()) {
      ownership::Birth& birth = births.emplace_back();
      tenure::get(in, birth.index);
      if (birth.index & kHasBorn) tenure::get(in, birth.born);
      birth.index &= ~kHasBorn;
      birth.request = ownership::RequestId(in.fixed<uint64_t>());
      tenure::get(in, birth.servers);
      tenure::get(in, birth.primary);
    }
  }
};

// It must be the last thing in its bytes.
template <>
struct tenure::Codec<tenure::ownership::Deaths> {
  static void put(Bytes& out, const ownership::Deaths& deaths) {
    tenure::put(out, deaths.indexes);
    tenure::put(out, deaths.barred_through);
    tenure::put(out, deaths.refused);
    const auto numbers = numbers_elsewhere(deaths.refused);
    if (!numbers.empty()) tenure::put(out, numbers);
  }
  static void get(Reader& in, ownership::Deaths& deaths) {
    tenure::get(in, deaths.indexes);
    tenure::get(in, deaths.barred_through);
    tenure::get(in, deaths.refused);
    get_numbers_elsewhere(in, deaths.refused);
  }
};
