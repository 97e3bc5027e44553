#include "server/api/changes.h"

#include <absl/container/flat_hash_map.h>

#include "base/clock.h"
#include "pod/map/stamps.h"
#include "server/config/installed.h"

namespace tenure::server {
namespace {

using Request = v1::ChangeRequest;

std::vector<ServerId> ids_of(const google::protobuf::RepeatedField<uint32_t>& ids) {
  return {ids.begin(), ids.end()};
}

// As the map keeps it. It must not overlap the ports of any server but `owner`; or, with no owner,
// but one that was added at this very address, since the call may be a repeat.
Result<std::string> check_address(const std::string& text, std::optional<ServerId> owner,
                                  const Backend& backend) {
  const auto address = Address::parse_new(text);
  if (!address) return fail("the address {}", address.error());
  std::string spelt = address->of(Port::kGrpc);
  const auto layout = backend.layout();
  for (ServerId id; id.value < layout->servers(); ++id) {
    const bool is_own = owner ? id == owner : layout->map().servers[id.value].address == spelt;
    const Address other = address_of(id, layout->map(), backend.config.pod);
    if (is_own || layout->is_removed(id)) continue;
    if (auto fits = address->check_beside(other); !fits) return tl::unexpected(fits.error());
    if (other.overlaps(*address)) {
      return fail("{} overlaps server {}; each needs {} ports in a row", spelt, id,
                  kPortsPerServer);
    }
  }
  return spelt;
}

Result<pod::Change> to_change(const Request::Add& request, const Backend& backend) {
  pod::Add add;
  std::vector<Address> earlier;
  const bool has_zones = std::ranges::any_of(backend.layout()->map().labels.listed,
                                             [](Label label) { return label.zone != ZoneId(); });
  for (const Request::Newcomer& newcomer : request.newcomers()) {
    const auto address = check_address(newcomer.address(), std::nullopt, backend);
    if (!address) return tl::unexpected(address.error());
    const Address own = *Address::parse(*address);
    for (const Address& other : earlier) {
      if (!other.overlaps(own)) continue;
      return fail("{} overlaps {}; each needs {} ports in a row", *address, other.of(Port::kGrpc),
                  kPortsPerServer);
    }
    earlier.push_back(own);
    if (has_zones && !newcomer.has_zone()) {
      return fail("this pod has zones, so name that of {}, as in ADDRESS@RACK,zone=1", *address);
    }
    const Label label{ZoneId(newcomer.zone()), newcomer.has_weight() ? newcomer.weight() : 1};
    add.newcomers.push_back({RackId(newcomer.rack()), *address, label});
  }
  return add;
}

Result<pod::Change> to_change(const Request::Replace& request, bool is_disk_lost,
                              const Backend& backend) {
  const ServerId id(request.server());
  const auto address = request.address().empty() ? Result<std::string>()
                                                 : check_address(request.address(), id, backend);
  return address.map([&](const std::string& spelt) {
    return pod::Change(pod::Replace{id, spelt, request.force(), request.only_prepare(),
                                    request.keeps_data(), is_disk_lost});
  });
}

Result<pod::Change> to_change(const Request::Shards& request) {
  pod::Reshard reshard{request.total()};
  if (request.has_only_check_from()) reshard.only_check_from = request.only_check_from();
  absl::flat_hash_map<uint32_t, const Request::Choice*> first_choices;
  first_choices.reserve(request.candidates_size());
  for (const Request::Choice& choice : request.candidates()) {
    const Request::Choice* first = first_choices.emplace(choice.shard(), &choice).first->second;
    if (!std::ranges::equal(first->servers(), choice.servers())) {
      return fail("shard {} is given two lists of candidates", choice.shard());
    }
    std::vector<ServerId> servers = ids_of(choice.servers());
    reshard.candidates.add(choice.shard(), servers);
    ownership::Premise& premise = reshard.premises.emplace_back();
    if (choice.has_born()) premise.born = Epoch(choice.born());
    if (const auto& replaced = choice.replaces().servers(); choice.has_replaces()) {
      if (std::cmp_greater(replaced.size(), ownership::kMaxCandidates))
        return fail("shard {} cannot have had {} homes", choice.shard(), replaced.size());
      premise.homes.emplace(replaced.begin(), replaced.end());
    }
    std::ranges::sort(servers);
    if (const auto twice = std::ranges::adjacent_find(servers); twice != servers.end()) {
      return fail("the candidates of shard {} name server {} twice", choice.shard(), *twice);
    }
  }
  return reshard;
}

Result<pod::Change> to_change(const Request::Restart& request) {
  constexpr uint64_t kLongestMs = pod::Restart::kLongest / 1ms;
  if (request.for_ms() > kLongestMs)
    return fail("a restart's for_ms must be at most {}", kLongestMs);
  return pod::Restart{request.for_ms() * 1ms};
}

// A switch to a release that is not there, or that could not read the logs, would stop the pod.
Result<pod::Change> to_change(const Request::Upgrade& request, bool restarts_map) {
  if (restarts_map) return fail("a pod whose map must be restarted cannot switch releases yet");
  if (request.restart_ms() == 0 || request.restart_ms() > pod::Restart::kLongest / 1ms)
    return fail("an upgrade's restart_ms must be 1 to {}", pod::Restart::kLongest / 1ms);
  const std::optional<Installed> installed = last_examined();
  const Release wanted = request.protocol() == this_release().protocol ? this_release()
                         : installed                                   ? installed->release
                                                                       : Release();
  if (wanted.protocol != request.protocol() || wanted.format < this_release().format) {
    return fail(
        "this server has not found a release installed that has protocol {} and reads format {}. "
        "Run `tenure upgrade`",
        request.protocol(), this_release().format);
  }
  return pod::Restart{
      .length = request.restart_ms() * 1ms, .protocol = wanted.protocol, .format = wanted.format};
}

pod::Relabel to_change(const Request::Relabel& request) {
  pod::Relabel relabel{.force = request.force()};
  for (const Request::Label& label : request.labels()) {
    pod::Relabel::Entry& entry = relabel.entries.emplace_back();
    entry.server = ServerId(label.server());
    if (label.has_zone()) entry.zone = ZoneId(label.zone());
    if (label.has_weight()) entry.weight = label.weight();
  }
  return relabel;
}

// A word about tenures that have yet to begin would hide the loss of the server's next disk too.
Result<pod::Change> to_change(const Request::LostDisks& request, const Backend& backend) {
  constexpr Duration kMostSkew = 10s;
  if (request.through_token() == 0) return fail("give the coming epoch as through_token");
  const Epoch furthest = backend.layout()->epoch_at(wall_now() + kMostSkew) + 1;
  return pod::LoseDisks{ids_of(request.servers()),
                        std::min(Epoch(request.through_token()), furthest)};
}

Result<pod::Change> with_terms(pod::Drain drain, const Request& request) {
  constexpr uint64_t kLongestMs = pod::Drain::kLongestKeep / 1ms;
  if (request.keep_memory_ms() > kLongestMs) {
    return fail("keep_memory_ms must be at most {}, which is a week", kLongestMs);
  }
  if (request.has_keep_memory_ms()) drain.keep = request.keep_memory_ms() * 1ms;
  drain.owner = request.drain_owner();
  return drain;
}

Result<pod::Change> to_change(const Request& request, const Backend& backend) {
  using enum pod::Drain::Check;
  switch (request.change_case()) {
    case Request::kDrain:
      return with_terms(
          {ids_of(request.drain().servers()), true, request.force_drain() ? kNone : kFirst},
          request);
    case Request::kUndrain:
      return with_terms({ids_of(request.undrain().servers()), false}, request);
    case Request::kOkToStop:
      return pod::Drain{ids_of(request.ok_to_stop().servers()), true, kOnly};
    case Request::kAdd:
      return to_change(request.add(), backend);
    case Request::kRemove:
      return pod::Remove{ids_of(request.remove().servers()), request.force_removal(),
                         request.disks_are_lost()};
    case Request::kReplace:
      return to_change(request.replace(), request.disks_are_lost(), backend);
    case Request::kShards:
      return to_change(request.shards());
    case Request::kRestart:
      return to_change(request.restart());
    case Request::kRelabel:
      return to_change(request.relabel());
    case Request::kLostDisks:
      return to_change(request.lost_disks(), backend);
    case Request::kUpgrade:
      return to_change(request.upgrade(), request.restart_map());
    case Request::CHANGE_NOT_SET:
      break;
  }
  return fail(
      "say what to change: drain, undrain, add, remove, replace, shards, restart or relabel");
}

int longest_list_in(const Request& request) {
  int longest = std::max({request.drain().servers_size(), request.undrain().servers_size(),
                          request.ok_to_stop().servers_size(), request.remove().servers_size(),
                          request.add().newcomers_size(), request.relabel().labels_size(),
                          request.lost_disks().servers_size()});
  for (const Request::Choice& choice : request.shards().candidates()) {
    longest = std::max(longest, choice.servers_size());
  }
  return longest;
}

// The last format that gave the pod map a new field. Whoever reads that format can read the map.
constexpr uint32_t kFormatOfMap = 6;
static_assert(std::tuple_size_v<decltype(pod::PodMap().fields())> == 25,
              "Set kFormatOfMap to kNewestFormat, and give programs that step in the changelog.");

}  // namespace

// Releases before 0.5.0 do not say what they read. Other callers only pass the map on.
Result<> check_reads_map(const Request& request, bool may_be_cpp) {
  const bool is_too_old =
      request.reads_format() == 0 ? may_be_cpp : request.reads_format() < kFormatOfMap;
  if (!is_too_old || !(request.has_add() || request.has_replace())) return {};
  return fail(
      "nothing has changed: this program could not read the pod map that a new machine starts "
      "from. Use the `tenure` or the library of the release that the pod runs, or set "
      "reads_format to {}",
      kFormatOfMap);
}

Result<pod::ChangeCall> to_call(const Request& request, const Backend& backend) {
  // The servers of a removal are sent to every group's leader.
  if (longest_list_in(request) > int{kMaxServers}) return fail("that is too many servers");
  Result<pod::Change> change = to_change(request, backend);
  if (!change) return tl::unexpected(change.error());
  if (!request.has_made_on_map() && pod::can_undo_another(*change)) {
    return fail(
        "nothing has changed: give `made_on_map`, the `map_version` of a Ping from before the "
        "first try. Without it, a try that was held up could undo a later change");
  }
  return pod::ChangeCall{*std::move(change), request.restart_map(), request.servers_in_newest_map(),
                         request.made_on_map()};
}

v1::ChangeResponse to_message(const pod::Changed& changed) {
  v1::ChangeResponse out;
  out.set_verdict(static_cast<v1::ChangeResponse::Verdict>(changed.verdict));
  out.set_reason(changed.reason);
  out.set_map_version(changed.map_version);
  out.set_map(changed.map);
  out.set_overtaken(changed.overtaken);
  out.set_mismatch(changed.mismatch);
  return out;
}

}  // namespace tenure::server
