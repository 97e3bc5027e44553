#include "ownership/candidate_store.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/planted.h"

namespace tenure::ownership {

bool CandidateStore::takes_list(uint32_t index, uint64_t ticket) const {
  const Source source = source_of(index);
  if (source != Source::kList) return source == Source::kDrawn;
  return planted(Bug::kLateListWins) ? ticket != numbers_[index] : ticket > numbers_[index];
}

void CandidateStore::put_list(uint32_t index, uint64_t ticket, std::span<const ServerId> servers) {
  if (takes_list(index, ticket)) put(index, Source::kList, ticket, servers);
}

void CandidateStore::put_set(uint32_t index, uint64_t version, std::span<const ServerId> servers) {
  put(index, Source::kSet, version, servers);
}

void CandidateStore::put(uint32_t index, Source source, uint64_t number,
                         std::span<const ServerId> servers) {
  TENURE_CHECK(servers.size() <= kMaxCandidates);
  if (index >= size()) resize(index + 1);
  if (servers.size() > lengths_[index]) {
    starts_[index] = servers_.size();
    servers_.resize(servers_.size() + servers.size());
  }
  std::ranges::copy(servers, servers_.begin() + starts_[index]);
  in_use_ = in_use_ - lengths_[index] + servers.size();
  lengths_[index] = servers.size();
  sources_[index] = source;
  numbers_[index] = number;
  // A pass over all shards is thus paid for by as many changes.
  if (servers_.size() > 2 * in_use_ + size()) compact();
}

void CandidateStore::resize(size_t shards) {
  sources_.resize(shards);
  numbers_.resize(shards);
  starts_.resize(shards);
  lengths_.resize(shards);
}

void CandidateStore::compact() {
  std::vector<ServerId> packed;
  packed.reserve(in_use_);
  for (uint32_t index = 0; index < size(); ++index) {
    const std::span<const ServerId> servers = servers_of(index);
    starts_[index] = packed.size();
    packed.insert(packed.end(), servers.begin(), servers.end());
  }
  TENURE_CHECK(packed.size() == in_use_);
  servers_ = std::move(packed);
}

}  // namespace tenure::ownership

namespace tenure {
namespace {

using ownership::CandidateStore;

constexpr uint64_t kSources = 3;

}  // namespace

void Codec<CandidateStore>::put(Bytes& out, const CandidateStore& store) {
  put_varint(out, store.size());
  std::array<uint64_t, kSources> last{};
  for (uint32_t index = 0; index < store.size(); ++index) {
    char bytes[(2 + ownership::kMaxCandidates) * kMaxVarintBytes];
    char* end = bytes;
    const auto source = static_cast<uint64_t>(store.sources_[index]);
    put_varint(end, store.lengths_[index] * kSources + source);
    if (store.sources_[index] != CandidateStore::Source::kDrawn) {
      const uint64_t number = store.numbers_[index];
      tenure::put(end, static_cast<int64_t>(number - std::exchange(last[source], number)));
      for (const ServerId server : store.servers_of(index)) tenure::put(end, server);
    }
    out.append(bytes, end - bytes);
  }
}

void Codec<CandidateStore>::get(Reader& in, CandidateStore& store) {
  const uint64_t count = in.varint();
  if (count > in.rest().size()) return in.fail();
  store = {};
  store.resize(count);
  std::array<uint64_t, kSources> last{};
  for (uint32_t index = 0; index < count && in.ok(); ++index) {
    const uint64_t head = in.varint();
    const uint64_t source = head % kSources;
    const uint64_t length = head / kSources;
    if (head == 0) continue;
    int64_t step = 0;
    tenure::get(in, step);
    last[source] += static_cast<uint64_t>(step);
    if (source == 0 || length > ownership::kMaxCandidates || last[source] == 0) return in.fail();
    store.sources_[index] = static_cast<CandidateStore::Source>(source);
    store.numbers_[index] = last[source];
    store.starts_[index] = store.servers_.size();
    store.lengths_[index] = length;
    for (uint64_t i = 0; i < length; ++i) tenure::get(in, store.servers_.emplace_back());
  }
  store.in_use_ = store.servers_.size();
}

}  // namespace tenure
