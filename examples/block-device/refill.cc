// How a primary brings a copy up to date, and back into the set.
#include <fmt/ranges.h>

#include <algorithm>
#include <thread>

#include "primary.h"

namespace block {
namespace {

// Between two pieces of a refill, so that gateways get their turn.
constexpr std::chrono::microseconds kRefillPause{200};

}  // namespace

// Clients never wait for the pod here, since the volume can go on without these copies.
void Primary::bring_copies_back(std::unique_lock<std::timed_mutex>& lock) {
  std::vector<uint32_t> missing = volume_.homes;
  std::erase_if(missing, [&](uint32_t server) {
    return contains(in_sync(), server) || contains(barred_, server);
  });
  if (missing.empty()) rejoin_patience_ = config_.copy_timeout;
  if (addition_ != 0 && !is_interim_) tenures_.ask_for_interim(volume_.id, token_);
  if (missing.empty() || addition_ != 0) return;
  const uint64_t token = token_;
  const uint64_t takeovers = takeovers_;
  const Clock::duration patience = longest_wait_;
  const auto goes_on = [&] { return in_charge() && takeovers_ == takeovers; };

  lock.unlock();
  std::vector<Peer> returned = fence(token, missing, {}, rejoin_patience_);
  grow(rejoin_patience_);
  if (returned.empty()) return;
  // They may have forgotten a later primary's fence, but its takeover would have changed the set.
  const auto began = Clock::now();
  const auto set = present_set(token, patience);
  lock.lock();
  if (!set) {
    if (!is_interim_) tenures_.ask_for_interim(volume_.id, token);
    return allow_for(Clock::now() - began);
  }
  if (!goes_on() || set->version != candidates_version_ || set->lost_through != lost_through_)
    return;
  spare_those_ahead(returned);

  // Those that lack at most the last write go first, since writes may be waiting for them.
  const auto is_far = [&](const Peer& copy) {
    return copy.reply.header.restarted || !last_write_.versions.contains(copy.reply.header.version);
  };
  uint64_t offset = 0;
  uint64_t end = volume_.bytes;
  if (!std::ranges::all_of(returned, is_far)) {
    std::erase_if(returned, is_far);
    offset = last_write_.offset;
    end = offset + last_write_.length;
  }
  std::ranges::move(returned, std::back_inserter(copies_));
  for (; offset < end && refilling(); offset += kMostBytes) {
    lock.unlock();
    std::this_thread::sleep_for(kRefillPause);
    lock.lock();
    if (!goes_on() || !refill(offset, std::min<uint64_t>(kMostBytes, end - offset))) return;
  }
  if (!refilling()) return;
  // Only now may the pod name them. They get every write, however long its answer takes.
  for (Peer& copy : copies_) copy.in_sync = true;
  if (write(0, "")) addition_ = tenures_.ask_for_set(volume_.id, token_, wanted_set());
}

bool Primary::refill_before_serving() {
  // A refusal is as good a proof: a primary that has been replaced gets no answer.
  if (set_candidates() != Tenures::Verdict::kRefused) return give_up(kUnconfirmed);
  for (uint64_t offset = 0; offset < volume_.bytes; offset += kMostBytes) {
    if (!refill(offset, std::min<uint64_t>(kMostBytes, volume_.bytes - offset))) return false;
  }
  for (Peer& copy : copies_) copy.in_sync = true;
  return true;
}

// A copy that was left out has at most one write more than the volume. One with more is from a disk
// that was not there when the volume went on, and may be all that is left of those writes. Its file
// gets a mark, since the volume's count will soon pass its own.
void Primary::spare_those_ahead(std::vector<Peer>& returned) {
  std::vector<uint32_t> spared;
  std::vector<Peer> unmarked;
  for (Peer& copy : std::exchange(returned, {})) {
    const Version found = copy.reply.header.version;
    const uint64_t had = found.epoch < token_ ? inherited_ : version_.writes;
    const bool is_ahead = copy.is_spared() || found.writes > had + 1;
    if (copy.in_sync || !is_ahead) {
      returned.push_back(std::move(copy));
      continue;
    }
    spared.push_back(copy.server);
    if (!copy.is_spared()) unmarked.push_back(std::move(copy));
  }
  if (spared.empty()) return;
  exchange(
      token_, unmarked, [](const Peer&) { return Message{{.kind = Kind::kSpare}}; }, longest_wait_);
  warn(
      fmt::format("the files of servers {} have writes that the volume lacks, or are cut short. "
                  "Stop those daemons, move the "
                  "files away, and start them again to have them refilled",
                  spared));
}

bool Primary::refill(uint64_t offset, uint32_t length) {
  Message digest{{.kind = Kind::kDigest, .offset = offset, .length = length}};
  const std::vector<uint32_t> before = in_sync();
  if (!ask([&](const Peer&) { return digest; })) return false;
  const auto agrees = [&](const Peer& copy) { return copy.reply.data == copies_[0].reply.data; };
  if (in_sync() == before && std::ranges::all_of(copies_, agrees)) return true;

  const auto data = read(offset, length);
  return data && ask([&](const Peer& copy) -> Message {
           if (copy.in_sync) return {{.kind = Kind::kRead}};
           return {{.kind = Kind::kWrite, .offset = offset}, *data};
         });
}

}  // namespace block
