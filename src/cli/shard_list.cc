// tenure shard list

#include <fmt/compile.h>
#include <fmt/ranges.h>

#include <future>
#include <span>
#include <thread>

#include "base/clock.h"
#include "cli/remote/text.h"
#include "cli/shard.h"
#include "cli/target.h"

namespace tenure::cli::shard_command {
namespace {

using Page = v1::ListShardsResponse;
using Servers = std::span<const uint32_t>;

constexpr Duration kBetweenTriesOfPage = 50ms;

struct ListFlags {
  std::optional<uint32_t> primary;
  std::optional<uint32_t> home;
  bool only_short = false;
  bool no_primary = false;
  uint32_t from = 0;
  uint64_t limit = UINT64_MAX;
};

// Millions of lines leave no time for a Json, or for fitting the columns to all of their entries.
void add_json(fmt::memory_buffer& out, const Page& page, int place, Servers set, Servers homes) {
  fmt::format_to(fmt::appender(out),
                 FMT_COMPILE(R"({{"shard":{},"born":{},"primary":{},"tag":{},"token":{},)"
                             R"("set":[{}],"homes":[{}],"version":{},"in_doubt":{},"short":{}}})"
                             "\n"),
                 page.shards(place), page.borns(place), page.primaries(place), page.tags(place),
                 page.tokens(place), fmt::join(set, ","), fmt::join(homes, ","),
                 page.versions(place), page.in_doubt(place), page.is_short(place));
}

void add_row(fmt::memory_buffer& out, const Page& page, int place, Servers set, Servers homes) {
  const auto listed = [](Servers servers, const char* if_empty) {
    return servers.empty() ? if_empty : fmt::to_string(fmt::join(servers, ","));
  };
  fmt::format_to(fmt::appender(out), FMT_COMPILE("{:<8}  {:<7}  {:<10}  {:<7}  {:<14}  {}{}{}\n"),
                 page.shards(place), primary_text(page.primaries(place)),
                 page.tokens(place) == 0 ? "-" : fmt::to_string(page.tokens(place)),
                 page.versions(place), listed(set, "any"), listed(homes, "-"),
                 page.is_short(place) ? " (short)" : "", page.in_doubt(place) ? " (in doubt)" : "");
}

void print_first(int count, const Page& page, bool json) {
  fmt::memory_buffer out;
  Servers sets(page.sets().data(), page.sets().size());
  Servers homes(page.homes().data(), page.homes().size());
  const auto take = [](Servers& from, size_t size) {
    return std::exchange(from, from.subspan(size)).first(size);
  };
  for (int place = 0; place < count; ++place) {
    (json ? add_json : add_row)(out, page, place, take(sets, page.set_sizes(place)),
                                take(homes, page.home_sizes(place)));
  }
  fmt::print("{}", std::string_view(out.data(), out.size()));
}

v1::ListShardsRequest request_for(const ListFlags& flags) {
  v1::ListShardsRequest request;
  request.set_first(flags.from);
  if (flags.primary) request.set_primary(static_cast<int32_t>(*flags.primary));
  if (flags.no_primary) request.set_primary(-1);
  if (flags.home) request.set_home(*flags.home);
  request.set_only_short(flags.only_short);
  return request;
}

Exit list(const ListFlags& flags, const Target& target) {
  v1::ListShardsRequest request = request_for(flags);
  const auto fetch_next = [&] {
    return std::async(std::launch::async, fetch_page, std::ref(target.client), request);
  };
  uint64_t room = flags.limit;
  bool needs_heading = !target.json;
  // The pod works on the next page while this one is printed.
  for (auto coming = fetch_next(); coming.valid();) {
    const client::Reply<Page> page = coming.get();
    if (!page) return complain(page.error());
    request.mutable_without_groups()->MergeFrom(page->unavailable_groups());
    request.set_first(page->next());
    const auto count = static_cast<int>(std::min<uint64_t>(page->shards_size(), room));
    const bool is_cut_short = count < page->shards_size();
    if (page->has_next() && !is_cut_short) coming = fetch_next();
    if (std::exchange(needs_heading, false))
      fmt::print("SHARD     PRIMARY  TOKEN       VERSION  SET             HOMES\n");
    print_first(count, *page, target.json);
    room -= count;
    std::fflush(stdout);
    if (is_cut_short)
      fmt::print(stderr, "There are more. Go on with --from {}\n", page->shards(count));
  }
  const auto& silent = request.without_groups();
  if (silent.empty()) return Exit::kOk;
  return complain(Exit::kFailed,
                  fmt::format("the list lacks shards of {}, which did not answer. `tenure doctor` "
                              "says why",
                              name_all("group", {silent.begin(), silent.end()})));
}

}  // namespace

client::Reply<Page> fetch_page(client::Client& client, const v1::ListShardsRequest& request) {
  const Instant give_up = clock_now() + client.options().call_timeout;
  for (;; std::this_thread::sleep_for(kBetweenTriesOfPage)) {
    client::Reply<Page> page = client.list_shards(request);
    if (!page || page->unavailable_groups().empty() || clock_now() >= give_up) return page;
  }
}

Command::Run define_list(CLI::App& command) {
  const auto flags = std::make_shared<ListFlags>();
  const auto server = unlisted(CLI::Range(0, INT32_MAX));
  CLI::Option* primary =
      command.add_option("--primary", flags->primary, "Only those that this server holds")
          ->check(server)
          ->type_name("SERVER");
  command.add_flag("--no-primary", flags->no_primary, "Only those that no server holds")
      ->excludes(primary);
  command.add_option("--home", flags->home, "Only those that have this server among their homes")
      ->check(server)
      ->type_name("SERVER");
  command.add_flag("--short", flags->only_short, "Only those with fewer live copies than homes");
  command.add_option("--from", flags->from, "Begin at this number")->type_name("SHARD");
  command.add_option("--limit", flags->limit, "Stop after so many shards")->type_name("N");
  command.footer(
      "It lists the shards that pass every filter, in the order of their numbers. With --json "
      "each\n"
      "is an object on a line of its own. Exits 1 if a group does not answer.");
  return on_pod(command, [flags](Target target) { return list(*flags, target); });
}

}  // namespace tenure::cli::shard_command
