#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/random.h"
#include "server/config/option_keys.h"
#include "server/config/server_file.h"
#include "server/launch/format.h"

namespace tenure::server {
namespace {

using testing::HasSubstr;

constexpr char kServers[] = R"(servers = [
  { address = "10.0.0.1", rack = 0 },
  { address = "b.example:8000", rack = 1 },
  { address = "[fd00::3]:7100", rack = 1 },
]
)";

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { std::filesystem::create_directories(dir_); }
  ~ConfigTest() override { std::filesystem::remove_all(dir_); }

  Result<PodFile> plan(const std::string& text) {
    EXPECT_TRUE(write_file(dir_ / "plan.toml", text));
    return PodFile::read_plan(dir_ / "plan.toml");
  }

  // Returns the folder of server 1.
  Path init(const std::string& pod_table = "") {
    const auto pod =
        plan(kServers + ("[pod]\nreplicas = 3\n" + pod_table)).and_then([&](PodFile pod) {
          return init_pod(std::move(pod), dir_ / "out");
        });
    EXPECT_TRUE(pod) << pod.error();
    return dir_ / "out" / "server-1";
  }

  // Why the daemons would refuse the folder after this edit. The edit is undone again.
  static std::string error_after(const Path& file, const std::string& from, const std::string& to) {
    const std::string before = *read_file(file);
    std::string after = before;
    EXPECT_THAT(after, HasSubstr(from));
    EXPECT_TRUE(
        write_file(file, after.replace(after.find(from), from.size(), to), Readers::kOwner));
    const auto config = Config::load(file.parent_path() / "server.toml");
    EXPECT_TRUE(write_file(file, before, Readers::kOwner));
    return config ? "accepted" : config.error();
  }

  const Path dir_ = std::filesystem::temp_directory_path() / fmt::format("config-{}", random_id());
};

TEST(Address, ParsesNamesAndBothKindsOfNumber) {
  EXPECT_EQ(Address::parse("a.example")->of(Port::kHttp), "a.example:7101");
  EXPECT_EQ(Address::parse("10.0.0.1:9000")->of(Port::kMemory), "10.0.0.1:9003");
  EXPECT_EQ(Address::parse("[::1]")->of(Port::kGrpc), "[::1]:7100");
  for (const char* bad :
       {"", ":1", "a:", "a:0", "a:65533", "a:70000", "a:1x", "::1", "[x]", "a b"}) {
    EXPECT_FALSE(Address::parse(bad)) << bad;
  }
}

TEST(Address, SpellsIpv6AsACertificateDoes) {
  const Address address = *Address::parse("[2001:0DB8:0::1]");
  EXPECT_EQ(address.of(Port::kGrpc), "[2001:db8::1]:7100");
  EXPECT_TRUE(address == Address::parse("[2001:db8::1]"));
  EXPECT_TRUE(address.overlaps(*Address::parse("[2001:db8::1]:7101")));
}

TEST(Address, KnowsLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.9.9", "::1", "localhost"}) {
    EXPECT_TRUE(Address{host}.is_loopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "::", "10.0.0.1", "127.0.0.1.example"}) {
    EXPECT_FALSE(Address{host}.is_loopback()) << host;
  }
}

TEST(Secrets, OnlyAWholeTokenProvesItsRole) {
  const Secrets secrets = Secrets::generate();
  const std::string token = secrets.token(Role::kWrite);
  EXPECT_EQ(secrets.role_of_token(token_in("Bearer " + token)), Role::kWrite);
  EXPECT_EQ(secrets.role_of_token(token_in("bearer " + secrets.token(Role::kAdmin))), Role::kAdmin);
  for (const std::string& header :
       {std::string(), std::string("Bearer "), token, "Basic " + token, "Bearer " + token + "0",
        "Bearer " + token.substr(0, token.size() - 1),
        "Bearer " + Secrets::generate().token(Role::kWrite)}) {
    EXPECT_EQ(secrets.role_of_token(token_in(header)), std::nullopt) << header;
  }
}

TEST(Options, DifferencesAreNamedButAnOpenChoiceIsNone) {
  const PodOptions actual{.servers = 5, .racks = 5, .heartbeat_ms = 12, .timeout_ms = 60};
  EXPECT_TRUE(check_same({.servers = 5}, actual));
  EXPECT_EQ(
      check_same({.servers = 5, .shards = 9, .durability = Durability::kDisk}, actual).error(),
      "shards = 250000, not 9; durability = \"memory\", not \"disk\"");
}

TEST_F(ConfigTest, InitChoosesATimeoutThatOutlastsTheStallsOfVms) {
  const auto config = Config::load(init("") / "server.toml");
  ASSERT_TRUE(config) << config.error();
  EXPECT_EQ(config->pod.options.timeout_ms, 150);
  EXPECT_EQ(config->pod.options.heartbeat_ms, 10);
}

TEST_F(ConfigTest, InitTurnsGoingHomeOnUnlessThePlanSaysOtherwise) {
  EXPECT_EQ(Config::load(init() / "server.toml")->pod.tuning().failback_after, 1min);
  const std::string never = "[pod]\nreplicas = 3\nfailback_after_ms = 0\n";
  EXPECT_EQ(plan(kServers + never)->tuning().failback_after, 0ns);
}

TEST_F(ConfigTest, WhatInitWritesIsReadBackFromAnywhere) {
  const Path moved = dir_ / "elsewhere";
  std::filesystem::rename(init("shards = 77\ntimeout_ms = 90\n[fabric]\ntransport = 'tcp'"), moved);
  const auto config = Config::load(moved / "server.toml");
  ASSERT_TRUE(config) << config.error();
  EXPECT_EQ(config->server.memory_dir, moved / "memory");
  EXPECT_EQ(config->server.cell.size(), 3);
  EXPECT_EQ(config->listen_address().of(Port::kGrpc), "b.example:8000");
  EXPECT_EQ(config->pod.shape().shards, 77);
  EXPECT_EQ(config->pod.tuning().timeout, 90ms);
  EXPECT_EQ(config->pod.options.transport, Transport::kTcp);
  EXPECT_EQ(config->pod.options.attach_us, 0);
  EXPECT_TRUE(config->pod.options.tls);
}

TEST_F(ConfigTest, AMistakeInAPlanIsNamedWithItsLine) {
  const std::pair<std::string, const char*> cases[] = {
      {"", "plan.toml:1: servers: is missing"},
      {"servers = 3", "plan.toml:1: servers: must be a list"},
      {"servers = [", "plan.toml:1: "},
      {"[[servers]]\naddress = 'a b'\nrack = 0", "plan.toml:2: servers.address: must look like"},
      {"[[servers]]\naddress = 'a'\nrak = 0", "plan.toml:3: servers.rak: unknown key"},
      {"servers = [{address = 'a', rack = 0},\n{address = 'a:7103', rack = 0}]",
       "plan.toml:2: servers.address: overlaps server 0"},
      {kServers + std::string("[pod]\nshards = -1"),
       "plan.toml:7: pod.shards: must be a whole number"},
      {kServers + std::string("[pod]\nshards = 1.5"),
       "plan.toml:7: pod.shards: must be a whole number"},
      {kServers + std::string("[pod]\ntls = 1"), "plan.toml:7: pod.tls: must be true or false"},
      {kServers + std::string("[pod]\ndurability = 'tape'"), "one of \"memory\", \"disk\""},
      {kServers + std::string("[pod]\nheartbeat_ms = 9\ntimeout_ms = 9"), "must be longer than"},
      {kServers + std::string("[pod]\nreplicas = 3\nrollbacks = 2"),
       "plan.toml:8: pod.rollbacks: rollbacks must be at most 1"},
      {kServers + std::string("[formatted]"), "plan.toml:6: formatted: unknown key"},
  };
  for (const auto& [text, error] : cases) {
    const auto pod = plan(text);
    ASSERT_FALSE(pod) << text;
    EXPECT_THAT(pod.error(), HasSubstr(error));
  }
}

TEST_F(ConfigTest, ABackupWithMoreRollbacksThanCanBeHonouredIsStillRead) {
  auto pod = PodFile::read(init() / "pod.toml");
  pod->options.rollbacks = 2;
  const auto saved = PodFile::parse(pod->to_toml(), "backup");
  ASSERT_TRUE(saved) << saved.error();
  EXPECT_EQ(saved->options.rollbacks, 1);
}

TEST_F(ConfigTest, TheRollbacksThatAnEarlierReleaseWroteUnaskedAreRaised) {
  std::string servers;
  for (int id = 1; id <= 5; ++id) servers += fmt::format("{{address = 'm{0}', rack = {0}}},", id);
  auto pod = plan("servers = [" + servers + "]").and_then([&](PodFile planned) {
    return init_pod(planned, dir_ / "out");
  });
  ASSERT_TRUE(pod) << pod.error();
  pod->options.rollbacks = 1;
  const auto rollbacks_read = [&](bool is_chosen) {
    const std::string text =
        absl::StrReplaceAll(pod->to_toml(), {{"rollbacks_is_chosen = true", ""}});
    return PodFile::parse(is_chosen ? pod->to_toml() : text, "pod").value().tuning().rollbacks;
  };
  EXPECT_EQ(rollbacks_read(false), 1);
  pod->format = 2;
  EXPECT_EQ(rollbacks_read(false), 2);
  EXPECT_EQ(rollbacks_read(true), 1);
  pod->format = 3;
  pod->lineage = Lineage{.pod = PodId(1), .servers = 5, .restores = 1};
  EXPECT_EQ(rollbacks_read(false), 2);
  EXPECT_EQ(rollbacks_read(true), 1);
}

TEST_F(ConfigTest, ThePaceMayBeEditedButNotTheShape) {
  const Path pod = init("timeout_ms = 90") / "pod.toml";
  EXPECT_EQ(error_after(pod, "timeout_ms = 90", "timeout_ms = 200"), "accepted");
  EXPECT_THAT(error_after(pod, "rollbacks = 1", "rollbacks = 3"), HasSubstr("lower it"));
  EXPECT_EQ(error_after(pod, "rollbacks = 1", "rollbacks = 0"), "accepted");
  EXPECT_EQ(error_after(pod, "10.0.0.1:", "10.9.9.9:"), "accepted");
  EXPECT_THAT(error_after(pod, "timeout_ms = 90", "timeout_ms = 0"), HasSubstr("timeout_ms: must"));
  for (const auto& [from, to] : {std::pair{"shards = 250000", "shards = 250001"},
                                 {"rack = 0", "rack = 2"},
                                 {"sets = true", "sets = false"},
                                 {"keepalive = false", "keepalive = true"},
                                 {"epoch_ms = 200", "epoch_ms = 100"},
                                 {"durability = \"disk\"", "durability = \"memory\""}}) {
    EXPECT_THAT(error_after(pod, from, to), HasSubstr("edited after formatting"));
  }
}

TEST_F(ConfigTest, APodWhoseFileDoesNotMentionSetsKeepsThem) {
  std::string text = *read_file(init() / "pod.toml");
  const std::string line = "sets = true\n";
  const auto pod = PodFile::parse(text.erase(text.find(line), line.size()), "pod.toml");
  ASSERT_TRUE(pod) << pod.error();
  EXPECT_TRUE(pod->shape().keeps_sets);
}

TEST_F(ConfigTest, RollbacksAreAMinorityUnlessThePlanSaysOtherwise) {
  for (const auto& [keys, rollbacks] : {std::pair{"replicas = 3", 1},
                                        {"replicas = 5", 2},
                                        {"replicas = 7", 3},
                                        {"replicas = 7\nrollbacks = 0", 0}}) {
    const auto pod = plan(fmt::format("{}[pod]\n{}", kServers, keys));
    ASSERT_TRUE(pod) << pod.error();
    EXPECT_THAT(pod->to_toml(), HasSubstr(fmt::format("rollbacks = {}\n", rollbacks)));
  }
}

TEST_F(ConfigTest, EveryFileCarriesAVersion) {
  const Path folder = init();
  for (const char* name : {"server.toml", "pod.toml", "secrets.toml"}) {
    EXPECT_THAT(error_after(folder / name, "version = 1", "version = 2"),
                HasSubstr(name + std::string(" has version 2, but this program reads version 1")));
  }
}

TEST_F(ConfigTest, AMistakeInAServersFilesIsRefused) {
  const Path folder = init();
  const Path server = folder / "server.toml";
  EXPECT_THAT(error_after(server, "id = 1", "id = 3"), HasSubstr("lists only 3 servers"));
  EXPECT_THAT(error_after(server, "id = 1", "id = 1\nlisten = 'x:1'"), HasSubstr("listen: must"));
  EXPECT_THAT(error_after(server, "tls_key", "# tls_key"), HasSubstr("tls_key are needed"));
  EXPECT_THAT(error_after(server, "pod.toml", "absent.toml"), HasSubstr("cannot read"));
  const Path secrets = folder / "secrets.toml";
  EXPECT_THAT(error_after(secrets, "pod_key = \"", "pod_key = \"0"), HasSubstr("64 hexadecimal"));
  EXPECT_THAT(error_after(secrets, "read = [", "read = ['', "), HasSubstr("at least 16"));
  std::filesystem::permissions(secrets, std::filesystem::perms(0640));
  EXPECT_THAT(Config::load(server).error(), HasSubstr("chmod 600"));
}

TEST_F(ConfigTest, DamageToAFileIsRefusedOrLeavesTheShapeAsItWas) {
  const Path folder = init();
  const pod::Shape shape = Config::load(folder / "server.toml")->pod.shape();
  Random random(1);
  for (const char* name : {"server.toml", "pod.toml", "secrets.toml"}) {
    const std::string sound = *read_file(folder / name);
    for (int round = 0; round < 1000; ++round) {
      std::string damaged = sound;
      damaged[random.below(damaged.size())] = static_cast<char>(random.next());
      if (random.chance(0.2)) damaged.resize(random.below(damaged.size()));
      ASSERT_TRUE(write_file(folder / name, damaged, Readers::kOwner));
      const auto config = Config::load(folder / "server.toml");
      if (!config) continue;
      const pod::Shape read = config->pod.shape();
      EXPECT_EQ(std::tie(read.pod, read.racks, read.shards, read.genesis, read.epoch),
                std::tie(shape.pod, shape.racks, shape.shards, shape.genesis, shape.epoch));
    }
    ASSERT_TRUE(write_file(folder / name, sound, Readers::kOwner));
  }
}

}  // namespace
}  // namespace tenure::server
