#include "primary.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>
#include <utility>

#include "proposals.h"
#include "sets.h"

namespace block {
namespace {

using namespace std::chrono_literals;
namespace v1 = tenure::v1;
using Clock = std::chrono::steady_clock;

// The bounds of `longest_wait_`. After that wait it takes over again. Clients sit through
// `patience_`, so that never grows beyond the first.
constexpr Clock::duration kFirstLongestWait = 2s;
constexpr Clock::duration kLastLongestWait = 64s;
// The patience with copies is that of the configuration again once none has needed more for so
// long.
constexpr auto kSlownessRemembered = 10s;
// Between two tries to take over in one tenure.
constexpr auto kRetryPause = 10ms;
// Between two looks at whether the pod waits for a server that will compare the copies, or at
// which homes it bars.
constexpr auto kLookPause = 1s;
// The wait for a copy is this many times shorter if the pod has found its server dead, and in a
// tenure's first takeover. Either way, clients may have sat through one timeout already.
constexpr int kHaste = 10;
constexpr size_t kMostRecentVersions = 64;
// For the volume's lock. Tries that their gateways have given up would otherwise fill the daemon.
constexpr auto kLongestQueueing = 1s;

std::vector<uint32_t> servers_of(const tenure_set& set) {
  return {set.servers, set.servers + set.count};
}

std::string ask_for_files(uint32_t shard, uint32_t best_server) {
  return fmt::format(
      "copies that it may need have old or empty files. Put theirs back, or give up any writes "
      "that they alone had with `tenure shards {}={} --force --reset`",
      shard, best_server);
}

std::string ask_for_whole_file(uint32_t server) {
  return fmt::format(
      "the file of server {} is shorter than the volume. Put the whole one back or move it away, "
      "or extend it with `truncate` if you have raised `bytes`. Then start its daemon again",
      server);
}

std::string ask_for_birth(const Volume& volume, uint64_t born) {
  return fmt::format(
      "its shard was born in epoch {0}, not {1}. Give the volume `\"born\": {0}`, and start its "
      "daemons and gateways again. It is then empty, unless you first rename each {2} to {3}",
      born, volume.born, volume.file_name(), Volume{.id = volume.id, .born = born}.file_name());
}

}  // namespace

Message Primary::serve(const Message& request) {
  const Header& asked = request.header;
  has_client_ = true;
  const std::unique_lock lock(mutex_, kLongestQueueing);
  if (!lock) return {{.kind = Kind::kRefused}};
  asked_lately_ = true;
  if (!in_charge()) return {{.kind = Kind::kRefused}};
  const bool is_write = asked.kind != Kind::kClientRead;
  // Even a repeat, since a gateway that finds its bytes in place acknowledges the write.
  if (is_write && !has_enough_copies()) return {{.kind = Kind::kRefused}};

  if (const std::optional<Writer> next = writer_after(asked)) {
    last_write_ = {asked.offset, static_cast<uint32_t>(request.data.size()), {version_}};
    ++version_.writes;
    writer_ = *next;
    const bool label_first = std::exchange(may_be_noted_, false);
    const bool done = write(asked.offset, request.data, label_first) && has_enough_copies();
    return answer(done ? Kind::kDone : Kind::kRefused);
  }
  if (!is_write && asked.length == 0) may_be_noted_ = true;
  auto data = read(asked.offset, asked.length);
  if (!data || (is_write && !has_enough_copies())) return {{.kind = Kind::kRefused}};
  return answer(is_write ? Kind::kOtherWriter : Kind::kDone, std::move(*data));
}

// Empty: the request is to change nothing. A try may turn up at any time, also after later writes
// of its own connection, or under another writer.
std::optional<Writer> Primary::writer_after(const Header& request) const {
  if (request.kind == Kind::kClientWrite && request.writer == writer_) {
    return writer_.after_write_by(request.connection);
  }
  // Only the key counts, so that a writer which never pauses cannot keep a preempt out.
  if (request.kind == Kind::kPreempt && request.writer.key == writer_.key) {
    return writer_.after_preempt(request.new_key);
  }
  return std::nullopt;
}

Message Primary::answer(Kind kind, std::string data) const {
  return {{.kind = kind, .inherited = inherited_, .version = version_, .writer = writer_},
          std::move(data)};
}

void Primary::tend() {
  end_lapsed_tenure();
  learn_who_is_barred();
  std::unique_lock lock(mutex_);
  // A volume in use finds dead copies by itself, and its writes should not wait behind this too.
  const bool is_idle = !std::exchange(asked_lately_, false);
  if (in_charge()) {
    if (!is_idle || read(0, 0)) bring_copies_back(lock);
    return;
  }
  if (is_interim_ || Clock::now() < propose_at_) return;
  propose_at_ = Clock::now() + kLookPause;
  // It goes round in the order of the ids, so that each member gets its turn.
  std::vector<uint32_t> unreached = unreached_;
  std::ranges::sort(unreached, {}, [&](uint32_t id) { return std::pair(id < server_, id); });
  lock.unlock();
  if (tenures_.of(volume_.id).token == 0)
    return offer_to_compare(own_process_, volume_.id, server_);
  if (unreached.empty() || !pass_on(own_process_, volume_.id, unreached)) return;
  has_client_ = false;
  has_passed_on_ = true;
}

bool Primary::has_enough_copies() {
  if (members_.size() >= config_.least_copies) return true;
  warn(
      fmt::format("writes wait until {} copies are in sync: start the daemons of homes {}, or "
                  "lower `least_copies`",
                  config_.least_copies, volume_.homes));
  return false;
}

bool Primary::in_charge() {
  Tenures::Tenure tenure = tenures_.of(volume_.id);
  if (tenure.is_wanted_back || (tenure.has_lapsed && (copies_.empty() || tenure.token != token_))) {
    // No request is under way, so every copy in sync has the same writes.
    tenures_.release(volume_.id, std::exchange(tenure.token, 0));
  }
  const bool is_new = std::exchange(token_, tenure.token) != tenure.token;
  if (is_new) {
    is_interim_ = tenure.is_interim;
    copies_.clear();
    unreached_.clear();
    inherited_ = UINT64_MAX;
    longest_wait_ = kFirstLongestWait;
  }
  if (!copies_.empty()) follow(tenure);
  if (!copies_.empty()) return true;
  if (token_ == 0) return false;
  if (is_interim_) return take_over(tenure.set, retry_patience_);
  if (is_new) return take_over(tenure.set, config_.copy_timeout / kHaste);
  if (Clock::now() < retry_at_) return false;
  const std::optional<tenure_set> listed = read_candidates();
  return listed && take_over(*listed, retry_patience_);
}

// Takes the answer to an addition, or a change that somebody else has made.
void Primary::follow(const Tenures::Tenure& tenure) {
  const tenure_set& set = tenure.set;
  if (set.version <= candidates_version_) {
    if (addition_ == 0 || tenure.refused != addition_) return;
    was_refused_ = true;
    give_up(kUnconfirmed);
  } else if (set.lost_through == lost_through_ && servers_of(set) == servers_of(wanted_set())) {
    candidates_version_ = set.version;
    note_set();
  } else {
    give_up("the set has been changed: taking over again");
  }
}

// Gives up if the pod does not say.
std::optional<tenure_set> Primary::read_candidates() {
  const auto began = Clock::now();
  const auto set = present_set(token_, longest_wait_);
  allow_for(Clock::now() - began);
  if (!set) give_up("the pod does not say which copies are in sync");
  return set;
}

// The stream may be behind, and this is not. It stops waiting when that tenure ends.
std::optional<tenure_set> Primary::present_set(uint64_t token, Clock::duration patience) const {
  v1::GetCandidatesRequest request;
  request.add_shards(volume_.id);
  request.set_partial(true);
  const auto promise =
      std::make_shared<std::promise<tenure::client::Reply<v1::GetCandidatesResponse>>>();
  auto future = promise->get_future();
  pod().candidates(
      request, [promise](auto reply) { promise->set_value(std::move(reply)); }, patience);
  while (future.wait_for(kRetryPause) != std::future_status::ready) {
    if (tenures_.of(volume_.id).token != token) return std::nullopt;
  }
  const auto answer = future.get();
  if (!answer || answer->candidates(0).unavailable()) return std::nullopt;
  return to_set(answer->candidates(0));
}

bool Primary::take_over(const tenure_set& listed, Clock::duration patience) {
  ++takeovers_;
  may_be_noted_ = true;  // No copy knows who has opened the volume.
  addition_ = 0;
  if (listed.born != volume_.born) return give_up(ask_for_birth(volume_, listed.born));
  members_ = servers_of(listed);
  if (members_.empty()) return give_up("its shard has no candidates: set them to its homes");
  if (std::exchange(candidates_version_, listed.version) != listed.version) {
    // Another has served since, so whatever kept this one from it may be over.
    has_passed_on_ = false;
    trouble_.clear();
    retry_patience_ = config_.copy_timeout;
    patience = std::min(patience, retry_patience_);
  }
  lost_through_ = listed.lost_through;

  copies_ = fence(token_, volume_.homes, members_, patience);
  if (!may_go_without_the_silent()) return false;
  if (copies_.empty()) return give_up("no copy obeys");
  // A loss may have taken the volume's first set.
  const bool is_new = (listed.version == 0 || listed.is_new) && !listed.in_doubt;
  if (std::ranges::all_of(copies_, &Peer::is_blank)) return begin_anew(is_new);
  const auto is_since_loss = [&](const Peer& copy) {
    return copy.reply.header.version.epoch > listed.lost_through;
  };
  if (listed.lost_through != 0 && std::ranges::none_of(copies_, is_since_loss)) {
    return take_over_in_doubt();
  }
  // One member that has run all along has every acknowledged write. Of those that restarted any may
  // have old files, so without such a one it takes them all to find the newest.
  const auto rank = [](const Peer& copy) {
    return std::pair(copy.in_sync && !copy.reply.header.restarted, copy.reply.header.version);
  };
  // A member wins a tie: one that was dropped may have a write's version without its bytes.
  const auto best = std::ranges::max_element(
      copies_, {}, [&](const Peer& copy) { return std::pair(rank(copy), copy.in_sync); });
  const auto [is_sure, newest] = rank(*best);
  if (!is_sure && in_sync().size() < members_.size()) {
    grow(retry_patience_);
    return give_up("every copy in sync has restarted or is away: waiting for those that are away");
  }
  // A file from before the set last changed may lack writes that any other home has. That it was
  // recent a moment ago proves nothing: the change may have taken out the members that had more.
  if (!is_sure && newest.set < listed.version && !sees_every_disk()) return false;
  // Even a file of the present set may be a snapshot, and the disk of a blank member have more.
  if (!is_sure && !is_new && !sees_disks_of(members_)) return false;
  // A member lacks at most the one write that was in flight, unless its disk has gone back.
  const auto is_recent_member = [&](const Peer& copy) {
    return copy.in_sync && !copy.is_blank() &&
           copy.reply.header.version.writes + 1 >= best->reply.header.version.writes;
  };
  if (std::ranges::none_of(copies_, is_recent_member)) {
    return give_up(ask_for_files(volume_.id, best->server));
  }

  // A copy that differs by a write that was never acknowledged leaves, and tend() brings it back.
  // So does one that restarted, perhaps in the middle of a write: its version proves no equality.
  const uint32_t chosen = best->server;
  for (Peer& copy : copies_) {
    copy.in_sync = copy.server == chosen || rank(copy) == std::pair(true, newest);
  }
  go_on_from(*best);
  return end_takeover(members_);
}

void Primary::go_on_from(const Peer& copy) {
  const Header& best = copy.reply.header;
  inherited_ = std::min(inherited_, best.version.writes);
  writer_ = best.writer;
  if (std::exchange(version_, best.version) == best.version && !best.restarted) return;
  last_write_ = {best.offset, best.length};
  if (best.restarted) return;
  last_write_.versions.insert(version_);
  if (best.length > 0)
    last_write_.versions.insert({version_.epoch, version_.writes - 1, version_.set});
}

// Publishes the copies in sync, even if the set is the same. That proves that no later primary had
// been named when they were fenced, which one that restarted would have forgotten.
bool Primary::end_takeover(const std::vector<uint32_t>& may_be_refilled) {
  const auto is_barred = [&](uint32_t server) { return contains(barred_, server); };
  // The pod takes no set of only servers that it has removed. So others are refilled first.
  const bool needs_others = std::ranges::all_of(in_sync(), is_barred);
  std::erase_if(copies_, [&](const Peer& copy) {
    if (copy.in_sync) return false;
    return !needs_others || is_barred(copy.server) || !contains(may_be_refilled, copy.server);
  });
  if (refilling() && !refill_before_serving()) return false;
  // Nor does it let a set gain one.
  std::erase_if(copies_, [&](const Peer& copy) {
    return is_barred(copy.server) && !contains(members_, copy.server);
  });
  return copies_.empty() ? give_up("only a home that was removed has the volume") : publish();
}

// Gives up unless every home has shown what it has. A volume that never had a set has nothing.
bool Primary::sees_every_disk(bool is_new) {
  if (copies_.size() < volume_.homes.size()) {
    grow(retry_patience_);
    return give_up(
        "the copies that answer may be old: waiting for all the homes. Start their daemons, or "
        "take any that is gone for good out of the configuration");
  }
  return is_new || sees_disks_of(volume_.homes);
}

// A blank file shows nothing, unless an operator says that the disk is lost.
bool Primary::sees_disks_of(const std::vector<uint32_t>& servers) {
  std::vector<uint32_t> unseen;
  for (const Peer& copy : copies_) {
    const bool is_unseen = copy.is_blank() && copy.reply.data != kDiskIsLost;
    if (!is_unseen || !contains(servers, copy.server)) continue;
    if (copy.is_spared()) return give_up(ask_for_whole_file(copy.server));
    unseen.push_back(copy.server);
  }
  if (unseen.empty()) return true;
  return give_up(fmt::format(
      "servers {} have empty files. Put theirs back, or give up any writes that they alone had "
      "with `touch {}.lost` in the folder of each, while its daemon runs",
      unseen, volume_.file_name()));
}

// Every copy that answers is blank.
bool Primary::begin_anew(bool is_new) {
  if (!sees_every_disk(is_new)) return false;
  const auto rank = [&](const Peer& copy) {
    return std::pair(!contains(barred_, copy.server), copy.in_sync);
  };
  const uint32_t chosen = std::ranges::max_element(copies_, {}, rank)->server;
  std::erase_if(copies_, [&](const Peer& copy) { return copy.server != chosen; });
  copies_[0].in_sync = true;
  // The file first, or a crash would leave a volume that has a set and only blank copies.
  version_ = {.epoch = token_};
  writer_ = {};
  inherited_ = 0;
  last_write_ = {};
  return write(0, "") && publish();
}

// The pod has been recovered or restored, and may have forgotten which copies were dropped or
// added.
bool Primary::take_over_in_doubt() {
  if (copies_.size() < volume_.homes.size()) {
    grow(retry_patience_);
    return give_up("the pod may have forgotten which copies are in sync: waiting for all of them");
  }
  if (!sees_every_disk()) return false;  // Any home may have gone on alone.
  const auto rank = [](const Peer& copy) {
    return std::pair(copy.reply.header.version, !copy.reply.header.restarted);
  };
  const auto best = rank(*std::ranges::max_element(copies_, {}, rank));
  for (Peer& copy : copies_) copy.in_sync = rank(copy) == best;
  const bool ran_all_along = best.second;
  go_on_from(*std::ranges::find(copies_, true, &Peer::in_sync));
  spare_those_ahead(copies_);
  return (ran_all_along || compare_copies()) && end_takeover(volume_.homes);
}

// Returns whether those in sync are equal. Nothing is served meanwhile, so there is no call for
// haste.
bool Primary::compare_copies() {
  const size_t count = copies_.size();
  const auto agrees = [&](const Peer& copy) {
    const auto first = std::ranges::find(copies_, true, &Peer::in_sync);
    return !copy.in_sync || copy.reply.data == first->reply.data;
  };
  for (uint64_t offset = 0; offset < volume_.bytes; offset += kMostBytes) {
    const uint32_t length = std::min<uint64_t>(kMostBytes, volume_.bytes - offset);
    Message digest{{.kind = Kind::kDigest, .offset = offset, .length = length}};
    const auto began = Clock::now();
    exchange(
        token_, copies_, [&](const Peer&) { return digest; }, longest_wait_);
    allow_for(Clock::now() - began);
    if (copies_.size() < count) return give_up("a copy went away while they were compared");
    if (!std::ranges::all_of(copies_, agrees)) {
      return give_up(
          "copies of one version differ: remove the file of any that had been dropped, or else of "
          "all but one, and start those daemons again");
    }
  }
  return true;
}

// The other copies are asked too, for no bytes. A later primary would have fenced one of them.
std::optional<std::string> Primary::read(uint64_t offset, uint32_t length) {
  while (true) {
    const std::vector<uint32_t> servers = in_sync();
    const uint32_t source = contains(servers, server_) ? server_ : servers.front();
    const auto request_for = [&](const Peer& copy) -> Message {
      return {
          {.kind = Kind::kRead, .offset = offset, .length = copy.server == source ? length : 0}};
    };
    if (!ask(request_for)) return std::nullopt;
    if (in_sync() != servers) continue;
    return std::move(std::ranges::find(copies_, source, &Peer::server)->reply.data);
  }
}

// A copy that is being refilled gets the bytes, but keeps its old version until it has all the
// others. That stays true of it, and it may yet be the best that is left.
bool Primary::write(uint64_t offset, const std::string& data, bool label_first) {
  std::set<Version>& recent = last_write_.versions;
  recent.insert(version_);
  if (recent.size() > kMostRecentVersions) recent.erase(recent.begin());
  return ask([&](const Peer& copy) -> Message {
    const Version version = copy.in_sync ? version_ : Version{};
    return {{.kind = Kind::kWrite,
             .offset = offset,
             .label_first = label_first && copy.in_sync && !data.empty(),
             .version = version,
             .writer = writer_},
            data};
  });
}

// A group that cannot answer can name no other primary, and give this one no new token.
void Primary::end_lapsed_tenure() {
  const Tenures::Tenure tenure = tenures_.of(volume_.id);
  if (tenure.has_lapsed && present_set(tenure.token, kFirstLongestWait))
    tenures_.release(volume_.id, tenure.token);
}

// It asks once the pod has refused a set, and then until no home is barred.
void Primary::learn_who_is_barred() {
  std::unique_lock lock(mutex_);
  if ((!was_refused_ && barred_.empty()) || Clock::now() < status_at_ || token_ == 0) return;
  const Clock::duration patience = longest_wait_;
  lock.unlock();
  const auto status = pod().status(patience);
  lock.lock();
  status_at_ = Clock::now() + kLookPause;
  if (!status) return allow_for(patience);
  was_refused_ = false;
  barred_.clear();
  for (const auto& server : status->servers()) {
    const bool is_barred = server.standing() == v1::STANDING_REMOVED || server.awaits_swap();
    if (is_barred && contains(volume_.homes, server.id())) barred_.push_back(server.id());
  }
}

// Returns whether every candidate has obeyed. Those that did not are candidates no longer, and
// the others' replies are then those of publish().
bool Primary::ask(const RequestFor& request_for) {
  const std::vector<uint32_t> before = in_sync();
  const size_t asked = copies_.size();
  const auto began = Clock::now();
  if (began >= forget_slowness_at_) patience_ = config_.copy_timeout;
  exchange(token_, copies_, request_for, patience_);
  const auto took = Clock::now() - began;
  allow_for(took);
  // Otherwise a copy that is merely slow would leave and rejoin for ever.
  if (took >= config_.copy_timeout) forget_slowness_at_ = began + kSlownessRemembered;
  if (copies_.size() < asked && took >= patience_) grow(patience_);
  if (in_sync() != before && !may_go_without_the_silent()) return false;
  if (in_sync().empty()) return give_up("no copy obeys");
  return in_sync() == before || publish();
}

// A primary that reaches too few members to write, though the others live, may itself be the one
// that is cut off. If it dropped them, nobody could take its place. So it gives up, and tend()
// passes the volume on. It goes on alone only if that has not helped, and a gateway reaches it.
bool Primary::may_go_without_the_silent() {
  const std::vector<uint32_t> reached = in_sync();
  const bool is_news = std::exchange(unreached_, members_).empty();
  std::erase_if(unreached_, [&](uint32_t server) {
    return server == server_ || contains(reached, server) || !volume_.has_home(server) ||
           tenures_.has_died_since(server, {});
  });
  if (reached.size() >= config_.least_copies || (has_passed_on_ && has_client_)) unreached_.clear();
  if (unreached_.empty()) return true;
  // By then they have answered, if they were merely slow, or the pod has found them dead.
  if (is_news) propose_at_ = Clock::now() + config_.keepalive_ttl + config_.copy_timeout;
  if (!is_news) grow(retry_patience_);
  // An interim primary passes the volume on just by giving up.
  if (is_interim_) {
    tenures_.note_pass(volume_.id);
    retry_patience_ = std::max(retry_patience_, kFirstLongestWait);  // Before it goes on alone.
  }
  if (is_interim_ && !has_passed_on_.exchange(true)) has_client_ = false;
  return give_up(fmt::format(
      "servers {} live and do not answer: check the network between the daemons, and their disks",
      unreached_));
}

tenure_set Primary::wanted_set() const {
  return with_servers({.version = candidates_version_, .lost_through = lost_through_}, in_sync());
}

// The pod refuses a primary that it has replaced.
Tenures::Verdict Primary::set_candidates() {
  if (is_interim_ && !contains(in_sync(), server_)) return Tenures::Verdict::kUnknown;
  const auto began = Clock::now();
  const Tenures::Verdict verdict =
      tenures_.change_set(volume_.id, token_, wanted_set(), longest_wait_);
  allow_for(Clock::now() - began);
  if (verdict == Tenures::Verdict::kDecided) ++candidates_version_;
  was_refused_ |= verdict == Tenures::Verdict::kRefused;
  return verdict;
}

// Makes the copies in sync the shard's candidates.
bool Primary::publish() {
  if (set_candidates() != Tenures::Verdict::kDecided) return give_up(kUnconfirmed);
  return note_set();
}

// The pod has made the copies in sync its set.
bool Primary::note_set() {
  members_ = in_sync();
  addition_ = 0;
  has_passed_on_ = false;
  trouble_.clear();
  retry_patience_ = config_.copy_timeout;
  spdlog::info("volume {}, epoch {}: in sync on {}", volume_.id, token_, in_sync());
  // From here on they outrank any copy that was left out, whatever more it holds, and any older
  // file of their own.
  version_.epoch = token_;
  version_.set = candidates_version_;
  return write(0, "");
}

void Primary::grow(Clock::duration& patience) {
  patience = std::max(patience, std::min(2 * patience, kFirstLongestWait));
}

void Primary::allow_for(Clock::duration took) {
  longest_wait_ = std::clamp(2 * took, longest_wait_, kLastLongestWait);
}

void Primary::warn(const std::string& why) {
  if (std::exchange(trouble_, why) != why) {
    spdlog::warn("volume {}, epoch {}: {}", volume_.id, token_, why);
  }
}

bool Primary::give_up(const std::string& why) {
  warn(why);
  if (is_interim_) tenures_.release(volume_.id, token_);
  copies_.clear();
  retry_at_ = Clock::now() + kRetryPause;
  return false;
}

// Returns those of `servers` that now obey this primary alone.
std::vector<Primary::Peer> Primary::fence(uint64_t token, const std::vector<uint32_t>& servers,
                                          const std::vector<uint32_t>& in_sync,
                                          Clock::duration patience) const {
  std::vector<Peer> peers;
  for (const uint32_t server : servers) {
    peers.push_back({server, Connection::dial(config_.daemons[server], config_.key_of(server)),
                     contains(in_sync, server)});
  }
  Message request{{.kind = Kind::kFence, .version = {.epoch = token}}};
  exchange(
      token, peers, [&](const Peer&) { return request; }, patience);
  return peers;
}

// Asks them all at once, and keeps those that obey. `patience` counts from the first answer of one
// that is in sync, so that a primary does not drop them all because all are slow, or because it is.
void Primary::exchange(uint64_t token, std::vector<Peer>& peers, const RequestFor& request_for,
                       Clock::duration patience) const {
  std::vector<Peer*> waiting;
  for (Peer& peer : peers) {
    Message request = request_for(peer);
    request.header.volume = volume_.id;
    request.header.born = volume_.born;
    peer.connection.send(request);
    peer.reply = {};
    waiting.push_back(&peer);
  }
  const bool any_in_sync = std::ranges::any_of(peers, &Peer::in_sync);
  auto deadline = Clock::now() + (any_in_sync ? longest_wait_ : patience);
  auto deadline_for_dead = deadline;
  const auto is_dead = [&](Peer* peer) {
    return tenures_.has_died_since(peer->server, peer->heard);
  };
  while (true) {
    const auto now = Clock::now();
    const bool last_look = now >= deadline || tenures_.of(volume_.id).token != token ||
                           (now >= deadline_for_dead && std::ranges::all_of(waiting, is_dead));
    std::vector<Connection*> connections;
    std::erase_if(waiting, [&](Peer* peer) {
      auto reply = peer->connection.try_receive();
      if (!reply) return peer->connection.broken();
      peer->reply = std::move(*reply);
      peer->heard = Clock::now();
      if (peer->in_sync) {
        deadline = std::min(deadline, peer->heard + patience);
        deadline_for_dead =
            std::min(deadline_for_dead, peer->heard + config_.copy_timeout / kHaste);
      }
      return true;
    });
    if (waiting.empty() || last_look) break;
    for (Peer* peer : waiting) connections.push_back(&peer->connection);
    Connection::wait(connections, 1);
  }
  // A daemon that tried in vain to be the interim primary has left a higher fence on its own copy.
  const auto is_fenced_off = [&](const Peer& peer) {
    return peer.reply.header.kind == Kind::kRefused && peer.reply.header.version.epoch > token;
  };
  if (!any_in_sync && std::ranges::any_of(peers, is_fenced_off))
    tenures_.ask_for_interim(volume_.id, token);
  std::erase_if(peers, [](const Peer& peer) { return peer.reply.header.kind != Kind::kDone; });
}

// In the order of the homes, which the pod keeps to in a failover, and in going home.
std::vector<uint32_t> Primary::in_sync() const {
  std::vector<uint32_t> servers = volume_.homes;
  std::erase_if(servers, [&](uint32_t server) {
    const auto copy = std::ranges::find(copies_, server, &Peer::server);
    return copy == copies_.end() || !copy->in_sync;
  });
  return servers;
}

}  // namespace block
