// The two ways to serve gRPC, side by side: callback_ping callback|queue
//
// Each server answers Ping by way of another thread, as a process must. A child sends 500 a second.

#include <fmt/core.h>
#include <grpcpp/grpcpp.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <thread>

#include "server/api/rpc.h"
#include "tenure.grpc.pb.h"

using namespace tenure;

namespace {

constexpr char kAddress[] = "127.0.0.1:10099";
constexpr int kCalls = 2000;

class NodeThread {
 public:
  NodeThread() {
    std::thread([this] {
      for (;;) {
        std::unique_lock lock(mutex_);
        bell_.wait(lock, [&] { return !tasks_.empty(); });
        const auto tasks = std::exchange(tasks_, {});
        lock.unlock();
        for (const auto& task : tasks) task();
      }
    }).detach();
  }
  void submit(std::function<void()> task) {
    std::unique_lock lock(mutex_);
    tasks_.push_back(std::move(task));
    lock.unlock();
    bell_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable bell_;
  std::deque<std::function<void()>> tasks_;
};

struct CallbackService : v1::Tenure::CallbackService {
  NodeThread* node = nullptr;
  grpc::ServerUnaryReactor* Ping(grpc::CallbackServerContext* context, const v1::PingRequest*,
                                 v1::PingResponse*) override {
    auto* reactor = context->DefaultReactor();
    node->submit([reactor] { reactor->Finish(grpc::Status::OK); });
    return reactor;
  }
};

void send_pings() {
  std::this_thread::sleep_for(500ms);
  const auto stub =
      v1::Tenure::NewStub(grpc::CreateChannel(kAddress, grpc::InsecureChannelCredentials()));
  std::vector<Duration> latencies;
  for (int i = 0; i < kCalls; ++i) {
    std::this_thread::sleep_for(2ms);
    grpc::ClientContext context;
    v1::PingResponse response;
    const auto sent = std::chrono::steady_clock::now();
    if (!stub->Ping(&context, {}, &response).ok()) std::abort();
    latencies.push_back(std::chrono::steady_clock::now() - sent);
  }
  std::ranges::sort(latencies);
  fmt::print("p50 {} us  p99 {} us  max {} us  ", latencies[kCalls / 2] / 1us,
             latencies[kCalls * 99 / 100] / 1us, latencies.back() / 1us);
  std::fflush(stdout);
}

}  // namespace

int main(int, char** argv) {
  if (fork() == 0) {
    send_pings();
    std::_Exit(0);
  }
  NodeThread node;
  grpc::ServerBuilder builder;
  builder.AddListeningPort(kAddress, grpc::InsecureServerCredentials());
  CallbackService callbacks;
  callbacks.node = &node;
  grpc::AsyncGenericService generic;
  std::optional<server::RpcLoop> loop;
  if (argv[1] == std::string_view("callback")) {
    builder.RegisterService(&callbacks);
  } else {
    builder.RegisterAsyncGenericService(&generic);
    loop.emplace(builder.AddCompletionQueue());
  }
  const auto server = builder.BuildAndStart();
  if (loop) {
    std::thread([&] {
      server::Rpc::accept_all(generic, *loop, [&](server::Rpc& rpc) {
        rpc.read<v1::PingRequest>([&](auto&) {
          node.submit([&] { loop->post([&] { rpc.reply(v1::PingResponse()); }); });
        });
      });
      loop->run();
    }).detach();
  }
  rusage before{};
  rusage after{};
  std::this_thread::sleep_for(400ms);
  getrusage(RUSAGE_SELF, &before);
  wait(nullptr);
  getrusage(RUSAGE_SELF, &after);
  const auto cpu_us = [](const rusage& usage) {
    return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 + usage.ru_utime.tv_usec +
           usage.ru_stime.tv_usec;
  };
  fmt::print("cpu {} us/call  {:.1f} wake-ups/call  threads {}\n",
             (cpu_us(after) - cpu_us(before)) / kCalls,
             static_cast<double>(after.ru_nvcsw - before.ru_nvcsw) / kCalls,
             std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task")));
  std::fflush(stdout);
  std::_Exit(0);
}
