#include "server/http/routes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "server/api/messages.h"
#include "server/diagnosis/overview.h"
#include "server/http/metrics.h"

namespace tenure::server {
namespace {

using Response = HttpServer::Response;
using namespace std::string_view_literals;

constexpr std::string_view kJson = "application/json";
constexpr uint64_t kMaxEpochsPerRequest = 256;
constexpr size_t kMaxWaitingForPage = 1024;
// Anyone may scrape, and a count costs a query for each group.
constexpr Duration kLeastTimeBetweenCounts = 1s;
// A look for metrics passes over every set on the Node's thread. The next waits so many times as
// long as that took, so scrapes get only a small share of the thread.
constexpr int kRestPerLook = 50;
constexpr Duration kLongestRest = 4s;
constexpr char kNotRunning[] = "this process is not running; use another server\n";

Response web_file(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kFiles = {
#include "web_files.inc"
  };
  const auto found = kFiles.find(path == "/" ? "index.html" : path.substr(path.starts_with('/')));
  if (found == kFiles.end()) return {404, "not found\n"};
  const auto& [name, bytes] = *found;
  const std::string_view type = name.ends_with(".html")  ? "text/html; charset=utf-8"
                                : name.ends_with(".css") ? "text/css"
                                : name.ends_with(".js")  ? "text/javascript"
                                                         : "image/svg+xml";
  return {200, std::string(bytes), type};
}

Response as_json(const google::protobuf::Message& message) {
  google::protobuf::util::JsonPrintOptions options;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  Response response{.type = kJson};
  if (!MessageToJsonString(message, &response.body, options).ok()) response.status = 500;
  return response;
}

Response as_error(const pod::Rejection& rejection) {
  if (rejection.kind == pod::Rejection::Kind::kBeyondMap ||
      rejection.kind == pod::Rejection::Kind::kUnheard)
    return {503, rejection.message + "\n"};
  return {rejection.kind == pod::Rejection::Kind::kInvalid ? 400U : 429U, rejection.message + "\n"};
}

Response addresses(const Backend& backend) {
  nlohmann::json lists;
  const auto layout = backend.layout();
  for (ServerId id; id.value < layout->servers(); ++id) {
    const Address address = address_of(id, layout->map(), backend.config.pod);
    lists["grpc"].push_back(address.of(Port::kGrpc));
    lists["http"].push_back(address.of(Port::kHttp));
  }
  return {200, lists.dump(), kJson};
}

// Empty if it is not a number.
std::optional<uint64_t> parameter(const std::string& query, const std::string& key,
                                  std::optional<uint64_t> if_absent) {
  for (const absl::string_view pair : absl::StrSplit(query, '&')) {
    if (!absl::StartsWith(pair, key + "=")) continue;
    uint64_t number = 0;
    if (!absl::SimpleAtoi(pair.substr(key.size() + 1), &number)) return std::nullopt;
    return number;
  }
  return if_absent;
}

// Joins the replies to several reads into one response.
class Gathering {
 public:
  Gathering(size_t count, HttpServer::Respond respond)
      : parts_(count), missing_(count), respond_(std::move(respond)) {}

  void add(size_t index, const Backend::Reply<pod::Answers>& reply) {
    if (!reply) return respond_(as_error(reply.error()));
    parts_[index] = to_message(*reply);
    if (--missing_ > 0) return;
    v1::Answers all;
    for (const v1::Answers& part : parts_) all.MergeFrom(part);
    respond_(as_json(all));
  }

 private:
  std::vector<v1::Answers> parts_;
  size_t missing_;
  HttpServer::Respond respond_;
};

}  // namespace

void Routes::run() {
  http_.run(
      [this](const Request& request, Respond respond) { serve(request, std::move(respond)); });
}

void Routes::await(Page& page, Respond respond) {
  if (page.waiting.size() == kMaxWaitingForPage) return respond({503, kNotRunning});
  page.waiting.push_back(std::move(respond));
  if (!page.looking) look(page);
}

// A probe's answer comes by way of the Node's thread and then gRPC's, so both must be running.
// Metrics are worth having whatever has become of gRPC's.
void Routes::look(Page& page) {
  auto waiting = std::make_shared<std::vector<Respond>>(std::exchange(page.waiting, {}));
  const auto answer = [this, &page, waiting](const NodeView& view, Duration took) {
    http_.post([this, &page, waiting, view, took] {
      if (page.needs_groups) count_primaries(view);
      const Response response = page.render(*this, view);
      for (const Respond& respond : *waiting) respond(response);
      http_.after(std::min(took * kRestPerLook, kLongestRest), [this, &page] {
        page.looking = false;
        if (!page.waiting.empty()) look(page);
      });
    });
  };
  page.looking = backend_.peek([this, &page, answer](const pod::Node& node) {
    if (!page.needs_groups)
      return grpc_.post([answer, ready = node.ready()] { answer({ready}, {}); });
    const Duration before = thread_cpu_time();
    const NodeView view{node.ready(),
                        node.led_groups(/*counts_primaries=*/true),
                        node.refusing_groups(),
                        node.map_status(),
                        node.own_status(),
                        node.verdicts().newest(),
                        node.verdicts().counts(),
                        node.unserved()};
    answer(view, thread_cpu_time() - before);
  });
  if (page.looking) return;
  for (const Respond& respond : *waiting) respond({503, kNotRunning});
}

// For the next scrape: this one must not wait for other servers.
void Routes::count_primaries(const NodeView& view) {
  if (!view.map_log) return primaries_.clear();
  if (clock_now() < count_again_at_) return;
  count_again_at_ = clock_now() + kLeastTimeBetweenCounts;
  backend_.status({}, [this](auto reply) {
    http_.post([this, reply = std::move(reply)] {
      primaries_ = reply ? primaries_by_server(**reply) : std::vector<uint32_t>();
    });
  });
}

Response Routes::render_live(const Routes&, const NodeView&) { return {200, "ok\n"}; }

Response Routes::render_ready(const Routes& routes, const NodeView& view) {
  if (routes.grpc_.shuts_newcomers_out()) {
    return {503, "new clients are turned away or kept waiting; see who connects with `ss -tn`\n"};
  }
  return view.ready ? Response{200, "ok\n"}
                    : Response{503, "too few of the cell's memories answer\n"};
}

Response Routes::render_figures(const Routes& routes, const NodeView& view) {
  return {200, render_metrics(routes.backend_, routes.grpc_, view, routes.primaries_),
          "text/plain; version=0.0.4"};
}

void Routes::serve(const Request& request, Respond respond) {
  if (request.path == "/livez") return await(live_, std::move(respond));
  if (request.path == "/readyz") return await(ready_, std::move(respond));
  if (request.path == "/metrics") return await(metrics_, std::move(respond));
  if (request.path.starts_with("/api/")) return serve_api(request, std::move(respond));
  respond(web_file(request.path));
}

void Routes::serve_api(const Request& request, Respond respond) {
  if (!backend_.keys.get()->secrets.role_of_token(token_in(request.authorization))) {
    return respond({401, "send \"Authorization: Bearer TOKEN\" with a token of this pod\n"});
  }
  if (request.path == "/api/servers") return respond(addresses(backend_));
  if (request.path == "/api/read") return serve_epochs(request, "epoch", std::move(respond));
  if (request.path == "/api/history") return serve_epochs(request, "from", std::move(respond));
  if (request.path == "/api/candidates") return serve_candidates(request, std::move(respond));
  const bool is_for_page = request.path == "/api/overview";
  if (!is_for_page && request.path != "/api/status") return respond({404, "not found\n"});
  backend_.status({}, [this, respond, is_for_page](auto reply) {
    http_.post([this, respond, is_for_page, reply = std::move(reply)] {
      if (!reply) return respond(as_error(reply.error()));
      const v1::StatusResponse status = to_message(**reply, backend_);
      respond(is_for_page ? Response{200, overview_of(status), kJson} : as_json(status));
    });
  });
}

void Routes::serve_candidates(const Request& request, Respond respond) {
  const auto shard = parameter(request.query, "shard", std::nullopt);
  if (!shard || *shard > UINT32_MAX) return respond({400, "the query is shard=S\n"});
  backend_.ask({}, pod::GetCandidatesCall{{static_cast<uint32_t>(*shard)}},
               [this, respond](Backend::Reply<pod::CandidateSets> reply) {
                 http_.post([respond, reply = std::move(reply)] {
                   respond(reply ? as_json(to_message(*reply)) : as_error(reply.error()));
                 });
               });
}

void Routes::serve_epochs(const Request& request, const char* first_key, Respond respond) {
  const auto shard = parameter(request.query, "shard", std::nullopt);
  const auto first = parameter(request.query, first_key, 0);
  const auto count = parameter(request.query, "count", 1);
  const bool early = parameter(request.query, "early", 0) == 1;
  if (!shard || !first || !count || *shard > UINT32_MAX || *count == 0 ||
      *count - 1 > UINT64_MAX - *first || *count > (*first == 0 ? 1 : kMaxEpochsPerRequest)) {
    return respond({400, fmt::format("the query is shard=S&{}=EPOCH&count=N, with N from 1 to {}\n",
                                     first_key, kMaxEpochsPerRequest)});
  }
  const auto gathering = std::make_shared<Gathering>(*count, std::move(respond));
  for (uint64_t i = 0; i < *count; ++i) {
    backend_.ask(
        {},
        pod::ReadCall{
            .epoch = Epoch(*first + i), .shards = {static_cast<uint32_t>(*shard)}, .early = early},
        [this, gathering, i](Backend::Reply<pod::Answers> reply) {
          http_.post([gathering, i, reply = std::move(reply)] { gathering->add(i, reply); });
        });
  }
}

}  // namespace tenure::server
