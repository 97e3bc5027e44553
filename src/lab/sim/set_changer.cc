#include "lab/sim/set_changer.h"

#include "lab/sim/trace_text.h"
#include "pod/map_records.h"

namespace tenure::sim {

using ownership::SetVerdict;

void SetChanger::start() {
  running_ = harness_.plan.load.sets_per_timeout > 0;
  act();
  if (harness_.plan.load.out_of_sync) drop_copies();
}

// The servers are soon taken back in, and the same call may come again after that.
void SetChanger::drop_copies() {
  if (!running_) return;
  Rng& rng = drops_rng_;
  const Duration timeout = harness_.plan.tuning.timeout;
  harness_.scheduler.after(rng.between(0ns, timeout), [this] { drop_copies(); });
  const ServerId primary = rng.among(pod_.servers());
  const pod::SetCandidatesCall drop =
      out_of_sync(primary, rng.sample(pod_.servers(), rng.between(1, 3)));
  if (drop.entries.empty()) return;
  pod::SetCandidatesCall take_back{primary, drop.entries};
  for (Entry& entry : take_back.entries) {
    const auto before = auditor_.sets.candidates_of(entry.shard);
    entry.servers.assign(before.begin(), before.end());
    ++entry.version;
  }
  const auto send_after = [&](Duration delay, const pod::SetCandidatesCall& call) {
    harness_.scheduler.after(delay, [=, this] {
      if (running_) send(pod_.any_process(), call);
    });
  };
  send_after(0ns, drop);
  send_after(rng.between(0ns, timeout), take_back);
  send_after(rng.between(0ns, 2 * timeout), drop);
}

pod::SetCandidatesCall SetChanger::out_of_sync(ServerId primary,
                                               std::vector<ServerId> servers) const {
  pod::SetCandidatesCall call{.primary = primary, .out_of_sync = std::move(servers)};
  for (uint32_t shard = 0; shard < harness_.layout.map().shards; ++shard) {
    const std::optional<Epoch> token = auditor_.tenure_began(shard, primary);
    if (!token) continue;
    const auto before = auditor_.sets.candidates_of(shard);
    Entry entry{shard,
                *token,
                auditor_.sets.set_of(shard).version,
                {},
                auditor_.lost_through(harness_.layout.group_of_shard(shard))};
    std::ranges::copy_if(before, std::back_inserter(entry.servers),
                         [&](ServerId id) { return !std::ranges::count(call.out_of_sync, id); });
    if (!entry.servers.empty() && entry.servers.size() < before.size())
      call.entries.push_back(std::move(entry));
  }
  return call;
}

void SetChanger::act() {
  if (!running_) return;
  const uint32_t shard = harness_.rng.below(harness_.layout.shape().shards);
  clients_.read_in_force(pod_.any_process(), {shard}, [this, shard](const pod::Answers& answers) {
    if (answers.outcomes[0] != pod::Outcome::kDecided || answers.primaries[0] < 0) return;
    std::vector<Tenure>& known = tenures_[shard];
    known.push_back({ServerId(answers.primaries[0]), Epoch(answers.epochs[0])});
    const Tenure tenure = harness_.rng.chance(0.7) ? known.back() : harness_.rng.among(known);
    get(pod_.any_process(), shard,
        [=, this](const pod::CandidatesAnswer& set) { act_as(tenure, shard, set); });
  });
  const Duration gap = 2 * harness_.plan.tuning.timeout / harness_.plan.load.sets_per_timeout;
  harness_.scheduler.after(harness_.rng.between(0ns, gap), [this] { act(); });
}

void SetChanger::act_as(Tenure tenure, uint32_t shard, const pod::CandidatesAnswer& set) {
  Rng& rng = harness_.rng;
  const uint32_t count = rng.between(1, 4);
  const std::vector<ServerId> servers = rng.sample(pod_.servers(), count);
  Entry entry{shard, tenure.token, set.version, {servers.begin(), servers.end()}, set.lost_through};
  if (!std::ranges::count(servers, tenure.primary) && rng.chance(0.9)) {
    entry.servers[rng.below(servers.size())] = tenure.primary;
  }
  auto primary = rng.chance(0.95) ? std::optional(tenure.primary) : std::nullopt;
  // An operator who names one outsider means a reset, or takes it for a member and must be refused.
  const bool is_mistaken = harness_.plan.load.rehomings > 0 && set.version % 4 == 3;
  entry.resets = !primary && !is_mistaken && count == 1 && !set.servers.empty() &&
                 !std::ranges::count(set.servers, entry.servers[0]);
  // Most of an operator's random sets would add a server, and be refused.
  if (harness_.plan.load.rehomings > 0 && set.servers.size() > 1 && rng.chance(0.2)) {
    const auto rest =
        rng.sample(std::vector(set.servers.begin(), set.servers.end()), rng.between(1, 2));
    entry.servers.assign(rest.begin(), rest.end());
    entry.resets = rest.size() == 1 && rng.chance(0.5);
    primary.reset();
  }
  for (uint32_t tries = rng.among({1, 1, 2}); tries > 0; --tries) {
    const Duration delay =
        rng.chance(0.7) ? 0ns : rng.across(10us, 2 * harness_.plan.tuning.timeout);
    harness_.scheduler.after(delay, [=, this] {
      if (!running_) return;
      const std::optional<Run> run = primary ? pick_run_(*primary) : std::nullopt;
      this->set(run ? pod_.process(*primary) : pod_.any_process(), primary, entry, {}, run);
    });
  }
}

void SetChanger::get(Process& via, uint32_t shard,
                     std::function<void(const pod::CandidatesAnswer&)> done) {
  via.call([=, this](pod::Node& node) {
    const auto take = [=, this, before = told_of(shard)](pod::CandidateSets sets) {
      if (!sets.at(0)) return;
      check_version(shard, sets[0]->version, before);
      if (sets[0]->lost_through < before.lost_through) {
        harness_.fail("recovery", "shard {}'s candidates hide the loss through epoch {}", shard,
                      before.lost_through);
      }
      if (sets[0]->version > 0) auditor_.check_reported(shard, *sets[0]);
      if (!sets[0]->is_vacant) auditor_.sets.homes.check_told(shard, sets[0]->homes);
      done(*sets[0]);
    };
    check_accepted(node.get_candidates({{shard}}, take));
  });
}

void SetChanger::set(Process& via, std::optional<ServerId> primary, Entry entry, Done done,
                     std::optional<Run> run) {
  const auto take = [done = std::move(done)](const pod::SetAnswers& answers) {
    if (done) done(answers.at(0));
  };
  send(via, {primary, {std::move(entry)}}, take, std::move(run));
}

void SetChanger::send(Process& via, pod::SetCandidatesCall asked,
                      std::function<void(const pod::SetAnswers&)> done, std::optional<Run> run) {
  const std::optional<ServerId> primary = asked.primary;
  for (const Entry& entry : asked.entries) {
    auditor_.sets.asked(primary, entry);
    for (const ServerId id : entry.servers) clients_.answer_checker().listed(entry.shard, id);
    harness_.note("{} asks that shard {} have {} after version {}, in epoch {}",
                  primary ? fmt::format("server {}", *primary) : "an operator", entry.shard,
                  fmt::join(entry.servers, ","), entry.version, entry.epoch);
  }
  via.call([=, this](pod::Node& node) {
    const bool is_replaced = run && run->is_replaced();
    std::vector<Told> before;
    for (const Entry& entry : asked.entries) before.push_back(told_of(entry.shard));
    const auto take = [=, this](pod::SetAnswers answers) {
      for (size_t place = 0; place < asked.entries.size(); ++place) {
        const Entry& entry = asked.entries[place];
        const pod::SetAnswer& answer = answers.at(place);
        harness_.count(fmt::format("candidates: {}", name(answer.verdict)));
        if (answer.verdict == SetVerdict::kUnavailable) continue;
        // An operator's late repeat is told the version that its first try made.
        if (primary || entry.unchanged || answer.verdict != SetVerdict::kDecided)
          check_version(entry.shard, answer.version, before[place]);
        else
          check_version(entry.shard, answer.version, {before[place].lost_through});
        if (!primary && told_of(entry.shard).lost_through == before[place].lost_through)
          check_conflict(entry, answer);
        if (!is_replaced) {
          check_verdict(primary, entry, answer);
        } else if (answer.verdict != SetVerdict::kDeposed) {
          harness_.fail("fencing", "a replaced run of server {} was answered \"{}\" for shard {}",
                        *primary, name(answer.verdict), entry.shard);
        }
      }
      if (done) done(answers);
    };
    // A created shard may be new to this process. It then rejects this call, and takes the next.
    if (asked.entries[0].shard >= harness_.layout.shape().shards &&
        harness_.plan.kind == Kind::kShards)
      std::ignore = node.find_shards({&asked.entries[0].shard, 1}, kNever, [] {});
    pod::SetCandidatesCall call = asked;
    if (run) call.life = run->life;
    const pod::Node::Accepted accepted = node.set_candidates(std::move(call), take);
    if (run && !accepted && accepted.error().kind == pod::Rejection::Kind::kForgotten) return;
    check_accepted(accepted);
  });
}

// A later change may have given a shard its list in place of this one. An earlier one is no excuse.
std::function<void()> SetChanger::expect_lists(const ownership::Lists& by_shard,
                                               std::span<const ownership::Premise> premises) {
  auditor_.sets.lists.asked(by_shard);
  auditor_.sets.homes.asked(by_shard, premises);
  for (size_t place = 0; place < by_shard.size(); ++place) {
    if (by_shard.at(place).empty()) clients_.answer_checker().listed_any(by_shard.keys[place]);
    for (const ServerId server : by_shard.at(place))
      clients_.answer_checker().listed(by_shard.keys[place], server);
  }
  return [this, shards = by_shard.keys, asked_on = harness_.layout.map().version] {
    for (const uint32_t shard : shards) {
      if (auditor_.sets.homes.has_change_after(shard, asked_on)) continue;
      harness_.fail("promise 2", "homes of shard {} were reported before its log had them", shard);
    }
  };
}

ownership::Premise SetChanger::premise_of(uint32_t shard) const {
  return {auditor_.sets.shards.born_of(shard).value_or(Epoch()), auditor_.sets.homes.of(shard)};
}

ownership::Lists SetChanger::give_up_last_copies() {
  const pod::PodMap& map = harness_.layout.map();
  const std::vector<ServerId> leaving = map.leaving();
  const ownership::Roster roster = pod::roster_of(map);
  const auto is_in_service = [&](ServerId id) { return roster.is_in_service(id); };
  const auto is_other_copy = [&](ServerId id) {
    return is_in_service(id) && pod_.process(id).running() && pod_.daemon(id).is_well();
  };
  const std::vector<ServerId> servers = pod_.servers();
  const auto heir = std::ranges::find_if(servers, is_other_copy);
  ownership::Lists lists;
  if (heir == servers.end()) return lists;
  for (uint32_t shard = 0; shard < harness_.most_shards; ++shard) {
    if (shard >= map.shards && auditor_.sets.shards.born_of(shard) <= Epoch()) continue;
    // A list may have been decided just as the removal began.
    const auto candidates = auditor_.sets.candidates_of(shard);
    const ownership::CandidateSet held{auditor_.sets.set_of(shard).version,
                                       {candidates.begin(), candidates.end()}};
    if (!auditor_.sets.has_set(shard) && std::ranges::any_of(candidates, is_in_service)) continue;
    const bool may_be_in_doubt = told_of(shard).lost_through != Epoch(0);
    if (std::ranges::find_first_of(held.servers, leaving) == held.servers.end() ||
        (std::ranges::any_of(held.servers, is_other_copy) && !may_be_in_doubt)) {
      continue;
    }
    harness_.count("last copies given up");
    if (!harness_.layout.shape().keeps_sets) {
      lists.add(shard, std::array{*heir});
      continue;
    }
    // No set may leave out a server that a final value names for a coming epoch. Only the shard's
    // primary can then add another.
    ownership::ServerList list{*heir};
    for (const ServerId id : held.servers) {
      if (id != *heir && auditor_.is_promised(shard, id)) list.push_back(id);
    }
    if (list.size() == 1) {
      set(pod_.any_process(), std::nullopt,
          {.shard = shard,
           .version = held.version,
           .servers = list,
           .resets = !std::ranges::count(held.servers, *heir)});
    }
    for (const ServerId id : held.servers) {
      const std::optional<Epoch> token = auditor_.tenure_began(shard, id);
      if (token && list.size() > 1)
        set(pod_.any_process(), id,
            {shard, *token, held.version, list, told_of(shard).lost_through});
    }
  }
  return lists;
}

bool SetChanger::lacks_copies_for_good(uint32_t shard) const {
  const ownership::Roster roster = pod::roster_of(harness_.layout.map());
  const auto can_keep = [&](ServerId id) {
    return roster.is_in_service(id) && pod_.process(id).running() && pod_.daemon(id).is_well();
  };
  const auto set = auditor_.sets.candidates_of(shard);
  const ownership::ServerList homes = auditor_.sets.homes_of(shard);
  const size_t wanted =
      homes.empty() ? std::max<size_t>(set.size(), harness_.plan.tuning.min_copies) : homes.size();
  const size_t copies = std::ranges::count_if(set, can_keep);
  if (copies >= wanted) return false;
  const auto is_lost_home = [&](ServerId id) { return roster.stays(id) && !can_keep(id); };
  return copies == 0 || homes.empty() || !are_homes_followed(shard) ||
         std::ranges::any_of(homes, is_lost_home) ||
         std::cmp_less(std::ranges::count_if(pod_.servers(), can_keep), wanted);
}

std::string SetChanger::find_removed_in_sets() const {
  const pod::Layout& layout = harness_.layout;
  if (!layout.shape().keeps_sets || !layout.map().has(pod::Standing::kRemoved)) return {};
  const auto is_removed = [&](ServerId id) { return layout.is_removed(id); };
  for (uint32_t shard = 0; shard < layout.map().shards; ++shard) {
    const auto set = auditor_.sets.candidates_of(shard);
    for (const ServerId id : set) {
      if (id.value < layout.servers() && is_removed(id) && !auditor_.is_promised(shard, id) &&
          !std::ranges::all_of(set, is_removed))
        return fmt::format("the set of shard {} has server {}, which is removed", shard, id);
    }
  }
  return {};
}

SetChanger::Told SetChanger::told_of(uint32_t shard) {
  const Epoch lost_through = auditor_.lost_through(harness_.layout.group_of_shard(shard));
  Told& told = told_[shard];
  if (told.lost_through != lost_through) told = {lost_through};
  return told;
}

void SetChanger::check_version(uint32_t shard, uint64_t version, Told before) {
  if (told_of(shard).lost_through != before.lost_through) return;
  if (version < before.version) {
    harness_.fail("linearizability", "shard {} had candidates of version {} after {} was reported",
                  shard, version, before.version);
  }
  told_[shard].version = std::max(told_[shard].version, version);
}

void SetChanger::check_verdict(std::optional<ServerId> primary, const Entry& entry,
                               pod::SetAnswer answer) {
  bool is_right = true;
  if (answer.verdict == SetVerdict::kDecided) {
    auditor_.check_reported(entry.shard, {answer.version, entry.servers});
    is_right = answer.version == entry.version + 1 &&
               auditor_.sets.was_granted(entry.shard, {answer.version, entry.servers});
  } else if (answer.verdict == SetVerdict::kDeposed) {
    is_right = primary && !auditor_.is_in_tenure(entry.shard, *primary, entry.epoch);
  } else {
    is_right = (answer.version == entry.version) == (answer.verdict == SetVerdict::kRefused);
  }
  if (is_right) return;
  harness_.fail("call",
                "a change of shard {}'s candidates after version {} was answered \"{}\" at {}",
                entry.shard, entry.version, name(answer.verdict), answer.version);
}

void SetChanger::check_conflict(const Entry& entry, const pod::SetAnswer& answer) {
  if (answer.verdict != SetVerdict::kConflict || answer.version < entry.version ||
      !auditor_.sets.has_taken_from_operator(entry))
    return;
  harness_.fail("call",
                "an operator's change of shard {} after version {} was made, and answered \"{}\"",
                entry.shard, entry.version, name(answer.verdict));
}

// While the pod changes, a process may not know a shard or a server.
void SetChanger::check_accepted(const pod::Node::Accepted& accepted) {
  if (accepted || harness_.plan.storm.changes > 0) return;
  harness_.fail("call", "a call was rejected: {}", accepted.error().message);
}

}  // namespace tenure::sim
