#include "cli/remote/text.h"
#include "cli/server.h"

namespace tenure::cli {

Result<std::string> lose_disks(Changing& changing, const Ids& ids, bool is_confirmed) {
  // The word covers only the tenures that have begun before the operator is asked.
  const auto status = changing.status();
  if (!status) return tl::unexpected(status.error());
  uint64_t settled = 0;
  for (const auto& group : status->groups()) settled = std::max(settled, group.settled_epoch());

  const std::string servers = name_all("server", ids);
  if (!changing.target.json) {
    fmt::print(
        "This is your word that the copies of shards which are missing on {} are gone for good,\n"
        "and not on a disk that is only unmounted. Every shard whose primary now waits for them\n"
        "goes on from the newest copy that is left, or begins empty if no server has one.\n"
        "The daemons' logs name those shards. A write that only the lost disks had is given up.\n",
        servers);
  }
  if (!is_confirmed && !operator_types("lost"))
    return fail("nothing has changed; add --confirm to give that word");

  v1::ChangeRequest request;
  request.mutable_lost_disks()->mutable_servers()->Add(ids.begin(), ids.end());
  request.mutable_lost_disks()->set_through_token(settled + 1);
  return changing.decide(request).map([&](const v1::ChangeResponse&) {
    return fmt::format(
        "The shards that wait for {} go on within some seconds. Repeat this if another shard "
        "begins to wait later.",
        servers);
  });
}

}  // namespace tenure::cli
