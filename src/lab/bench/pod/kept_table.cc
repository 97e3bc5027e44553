#include "lab/bench/pod/kept_table.h"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "client/primaries.h"
#include "lab/bench/check/history.h"

namespace tenure::bench {
namespace {

// A group that changes again before it has been read is timed by the later change, so the readers
// should keep up with a mass failover.
constexpr uint32_t kShardsPerReader = 1 << 19;
constexpr uint32_t kMostReaders = 8;

class KeptTable {
 public:
  KeptTable(const Geometry& geometry, System::TableSink changed)
      : changed_(std::move(changed)),
        last_read_(geometry.groups),
        readers_(std::min(geometry.shards / kShardsPerReader + 1, kMostReaders)) {}

  Result<> start(client::Options options) {
    auto client = client::Client::open(std::move(options));
    if (!client) return tl::unexpected(client.error());
    client_ = std::move(*client);
    auto table =
        client::Primaries::follow(*client_, {.on_news = [this](uint32_t group) { stir(group); }});
    if (!table) return fail("cannot keep a table: {}", table.error().error_message());
    table_ = std::move(*table);
    for (Reader& reader : readers_)
      threads_.emplace_back([this, &reader](const std::stop_token& stop) { run(reader, stop); });
    return {};
  }

 private:
  struct Answer {
    Value value = kUnknown;
    Epoch epoch;
  };
  struct Reader {
    std::mutex mutex;
    std::condition_variable_any stirred;
    std::deque<uint32_t> groups;  // Those that have changed since they were read.
    std::vector<Answer> answers;  // Kept for the sake of its memory.
  };

  void stir(uint32_t group) {
    Reader& reader = readers_[group % readers_.size()];
    const std::lock_guard lock(reader.mutex);
    if (std::ranges::count(reader.groups, group) == 0) reader.groups.push_back(group);
    reader.stirred.notify_one();
  }

  void run(Reader& reader, const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::unique_lock lock(reader.mutex);
      if (!reader.stirred.wait(lock, stop, [&] { return !reader.groups.empty(); })) return;
      const uint32_t group = reader.groups.front();
      reader.groups.pop_front();
      lock.unlock();
      read(group, reader.answers);
    }
  }

  void read(uint32_t group, std::vector<Answer>& answers) {
    std::vector<Answer>& before = last_read_[group];
    answers.assign(before.size(), {});
    const auto note = [&answers, groups = table_->groups()](uint32_t shard, const auto& owner) {
      const uint32_t index = shard / groups;
      if (index >= answers.size()) answers.resize(index + 1);
      answers[index] = {{owner.primary, owner.tag}, Epoch(owner.epoch)};
    };
    const client::Primaries::AsOf as_of = table_->for_each_in(group, note);
    if (as_of.settled == 0) return;

    TableChange change{GroupId(group), Epoch(as_of.settled), as_of.changed_at};
    before.resize(answers.size());
    for (uint32_t index = 0; index < answers.size(); ++index) {
      auto& [value, epoch] = answers[index];
      if (epoch == change.settled) epoch = Epoch(0);
      if (value != before[index].value || epoch != before[index].epoch)
        change.entries.push_back({index, value, epoch});
    }
    before.swap(answers);
    changed_(std::move(change));
  }

  const System::TableSink changed_;
  std::vector<std::vector<Answer>> last_read_;  // By group and index.
  std::vector<Reader> readers_;
  std::unique_ptr<client::Client> client_;
  std::unique_ptr<client::Primaries> table_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::shared_ptr<void>> keep_table_of_pod(client::Options options, ServerId first_choice,
                                                const Geometry& geometry,
                                                const System::TableSink& changed) {
  options.preferred = first_choice.value % options.servers.size();
  const auto table = std::make_shared<KeptTable>(geometry, changed);
  return table->start(std::move(options)).map([&] { return std::shared_ptr<void>(table); });
}

}  // namespace tenure::bench
