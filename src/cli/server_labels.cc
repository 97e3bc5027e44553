// `tenure server zone` and `tenure server weight`.

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "cli/remote/text.h"
#include "cli/server.h"

namespace tenure::cli {

Result<std::string> relabel(Changing& changing, const std::vector<std::string>& words,
                            LabelPart part, bool force) {
  v1::ChangeRequest request;
  request.mutable_relabel()->set_force(force);
  changing.bad_input = true;
  for (const std::string& word : words) {
    const std::pair<std::string, std::string> sides = absl::StrSplit(word, absl::MaxSplits('=', 1));
    const Result<Ids> ids = parse_ranges(sides.first, kMaxServers);
    uint32_t number = 0;
    if (!ids || !absl::SimpleAtoi(sides.second, &number)) {
      return fail("write {:?} as SERVERS=NUMBER, such as 0-7,12=2", word);
    }
    for (const uint32_t id : *ids) {
      auto& label = *request.mutable_relabel()->add_labels();
      label.set_server(id);
      part == LabelPart::kZone ? label.set_zone(number) : label.set_weight(number);
    }
  }
  changing.bad_input = false;
  return changing.decide(request).map([&](const v1::ChangeResponse&) -> std::string {
    return part == LabelPart::kZone
               ? "Groups now move by themselves. `tenure doctor` shows what a zone's loss would "
                 "stop."
               : "Failovers heed that now. Other shards follow as they go home, or with `tenure "
                 "rebalance`.";
  });
}

}  // namespace tenure::cli
