#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "guest/local_guest.h"
#include "guest/process/dirty_log.h"
#include "guest/process/process.h"
#include "integration/guest/fixture.h"
#include "support/waiting.h"

namespace gangway::guest {
namespace {

using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Emulated : public GuestFixture {
 protected:
  Emulated() { define({}); }

  void define(const Json& changes) {
    Json vms = {{"name", "g"}, {"memory", 16 * kMiB}, {"zero", 0.2}, {"dirty", 4e6}};
    if (!changes.is_null()) vms.update(changes);
    const Json spec = {{"seed", 1},
                       {"name", "g"},
                       {"witness", true},
                       {"log", root_ / "log"},
                       {"side_log", root_ / "side"},
                       {"counter", root_ / "counter"},
                       {"vms", vms}};
    replace_file(root_ / "spec", spec.dump(), 0644);
    definition_.set_memory_bytes(vms["memory"]);
    definition_.mutable_emulated()->clear_arguments();
    definition_.mutable_emulated()->add_arguments("--spec=" + (root_ / "spec").string());
  }

  std::vector<Json> lines(const std::string& name) const {
    std::vector<Json> all;
    std::ifstream file(root_ / name);
    for (std::string line; std::getline(file, line) && !file.eof();) {
      all.push_back(Json::parse(line));
    }
    return all;
  }

  uint64_t writes() const { return load<uint64_t>(as_bytes(read_file(root_ / "counter")).data()); }

  void run_a_little(Vmm& guest) const {
    guest.resume();
    const uint64_t before = writes();
    ASSERT_TRUE(eventually([&] { return writes() >= before + 100; }));
  }

  bool proves_intact() const {
    const size_t before = lines("side").size();
    ::kill(lines("log").back()["pid"], SIGUSR1);
    return eventually([&] { return lines("side").size() > before; }) && lines("side").back()["ok"];
  }

  // The pages that a short run changes, and those that tracking reports.
  std::pair<std::set<PageNumber>, std::set<PageNumber>> changed_and_reported(Vmm& guest) const {
    const std::string before = content_of(guest.memory());
    EXPECT_EQ(guest.memory().start_tracking(), std::nullopt);
    take_written(guest);
    run_a_little(guest);
    guest.departure().pause();
    const std::string after = content_of(guest.memory());
    std::set<PageNumber> changed, reported;
    for (size_t at = 0; at < before.size(); at += kPageSize) {
      if (std::memcmp(&before[at], &after[at], kPageSize) != 0) {
        changed.insert(at / kPageSize);
      }
    }
    for (const PageRange& range : take_written(guest)) {
      for (PageNumber page = range.begin; page < range.end; ++page) reported.insert(page);
    }
    return {changed, reported};
  }
};

TEST_F(Emulated, MovesFromAToBToC) {
  auto guest = start_copy(Start::kBoot);
  EXPECT_TRUE(lines("log").empty());
  for (const char* host : {"h2", "h3"}) {
    run_a_little(*guest);
    settings_.host = host;
    auto next = copy_of(*guest);
    guest->destroy();
    EXPECT_FALSE(guest->is_alive());
    guest = std::move(next);
  }
  run_a_little(*guest);
  EXPECT_TRUE(proves_intact());

  const auto log = lines("log");
  std::vector<std::string> story;
  for (const Json& line : log)
    story.push_back(line.value("event", "") + " " + line.value("host", ""));
  ASSERT_THAT(story, ElementsAre("start h1", "pause h1", "resume h2", "pause h2", "resume h3"));
  EXPECT_EQ(log[1]["sha256"], log[2]["sha256"]);
  EXPECT_EQ(log[1]["writes"], log[2]["writes"]);
  EXPECT_EQ(log[2]["loaded"], true);
}

TEST_F(Emulated, ALaterDaemonLearnsWhenTheGuestWasResumed) {
  run_a_little(*start_copy(Start::kBoot));
  const auto adopted = adopt(settings_, definition_, directory(0));
  adopted->resume();
  EXPECT_EQ(adopted->resumed_at(), Time(1ns * lines("log").back()["monotonic_ns"].get<int64_t>()));
}

TEST_F(Emulated, IsSweptWithoutFillingItsHolesOrMissingAWriteToOne) {
  constexpr PageNumber kChunk = page::DigestTable::kPagesInChunk;
  const auto copy =
      std::make_shared<LocalGuest>(definition_, InstanceId{1}, start_copy(Start::kEmpty), true);
  ASSERT_EQ(copy->zero_chunks().size(), 8);
  result_of(copy->prefault({1, 2, 3, 4, 5, 6, 7}));
  const PageNumber written = 3 * kChunk - 1;
  flip_a_bit(copy->memory(), written);
  const PageNumber lost = 5 * kChunk;
  copy->table().set(lost, page::hash_pages(read_page(copy->memory(), written).span())[0]);

  EXPECT_THAT(result_of(copy->sweep(Priority::kUrgent)), ElementsAre(written, lost));
  EXPECT_FALSE(copy->memory().is_hole({0, kChunk}));
  EXPECT_TRUE(copy->memory().is_hole({3 * kChunk, 5 * kChunk}));
  EXPECT_TRUE(copy->memory().is_hole({6 * kChunk, 8 * kChunk}));
}

TEST_F(Emulated, IsHashedWithoutFillingItsHoles) {
  constexpr PageNumber kChunk = page::DigestTable::kPagesInChunk;
  const auto copy =
      std::make_shared<LocalGuest>(definition_, InstanceId{1}, start_copy(Start::kEmpty), false);
  const PageNumber written = 3 * kChunk - 1;
  flip_a_bit(copy->memory(), written);

  const std::vector<PageNumber> all = page::members_of(copy->stale());
  EXPECT_THAT(result_of(copy->rehash(all, compute(), Priority::kNormal)), ElementsAre(written));
  EXPECT_TRUE(copy->stale().none());
  EXPECT_TRUE(copy->memory().is_hole({3 * kChunk, 8 * kChunk}));
}

TEST_F(Emulated, ProofFindsAFlippedBitEvenOnceItIsOverwritten) {
  define({{"memory", 4 * kPageSize}, {"writes", {{"fresh", 1}}}});
  auto guest = start_copy(Start::kBoot);
  flip_a_bit(guest->memory(), 1);
  run_a_little(*guest);
  EXPECT_FALSE(proves_intact());
}

TEST_F(Emulated, TracksExactlyTheWrittenPages) {
  define({{"writes", {{"fresh", 1}}}});
  auto guest = start_copy(Start::kBoot);
  if (probe_tracking()) GTEST_SKIP() << *probe_tracking();
  const auto [changed, reported] = changed_and_reported(*guest);
  EXPECT_FALSE(changed.empty());
  EXPECT_EQ(changed, reported);
  EXPECT_TRUE(take_written(*guest).empty());
}

TEST_F(Emulated, TrackingMissesUntrackedWrites) {
  if (probe_tracking()) GTEST_SKIP() << *probe_tracking();
  define({{"writes", {{"untracked", 1}}}});
  auto guest = start_copy(Start::kBoot);
  // A hole has no protection, so the first read of its page would count as a write.
  Memory& memory = guest->memory();
  memory.write(numbers_in({0, PageNumber(memory.pages())}), as_bytes(content_of(memory)));
  const auto [changed, reported] = changed_and_reported(*guest);
  EXPECT_FALSE(changed.empty());
  EXPECT_TRUE(reported.empty());
}

TEST_F(Emulated, SlowingLapsesByItself) {
  auto guest = start_copy(Start::kBoot);
  guest->resume();
  guest->departure().set_throttle(0.5, now() + 100ms);
  ASSERT_TRUE(eventually([&] { return lines("side").size() == 2; }));
  EXPECT_EQ(lines("side")[0]["share"], 0.5);
  EXPECT_EQ(lines("side")[1]["share"], 0);
}

TEST_F(Emulated, AnEmptyCopyCannotRun) {
  auto guest = start_copy(Start::kEmpty);
  EXPECT_THROW(guest->resume(), Error);
  EXPECT_THROW(guest->arrival().load_device_state("nonsense"), Error);
  EXPECT_TRUE(lines("log").empty());
}

TEST_F(Emulated, IsAdoptedAsItIs) {
  run_a_little(*start_copy(Start::kBoot));
  auto guest = adopt(settings_, definition_, directory(0));
  ASSERT_TRUE(guest);
  guest->departure().pause();
  guest->departure().pause();
  EXPECT_EQ(lines("log").size(), 2);
  guest->destroy();
  EXPECT_THROW(guest->resume(), Error);
  EXPECT_THROW(take_written(*guest), Error);
  EXPECT_FALSE(adopt(settings_, definition_, directory(0)));
  EXPECT_FALSE(adopt(settings_, definition_, next_directory()));
}

TEST_F(Emulated, ADaemonKilledWhileStartingLeavesNothingUnaccounted) {
  for (int delay = 0; delay < 60; ++delay) {
    const Path where = next_directory();
    const pid_t daemon = ::fork();
    if (daemon == 0) {
      start(settings_, definition_, where, Start::kEmpty);
      ::_exit(0);
    }
    std::this_thread::sleep_for(delay * 100us);
    ::kill(daemon, SIGKILL);
    ::waitpid(daemon, nullptr, 0);
    if (auto guest = adopt(settings_, definition_, where)) {
      guest->departure().pause();
      guest->destroy();
    }
  }
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    std::string command;
    std::ifstream file(entry.path() / "cmdline");
    std::getline(file, command, '\n');
    EXPECT_THAT(command, testing::Not(HasSubstr(root_.string())));
  }
}

TEST_F(Emulated, IsFoundAfterItsDirectoryHasGone) {
  const Path where = root_ / root_.filename();  // as unique as an instance's id
  std::filesystem::create_directory(where);
  auto guest = start(settings_, definition_, where, Start::kEmpty);
  const pid_t pid = Process::find(where / "process")->pid();
  std::filesystem::remove_all(where);
  EXPECT_EQ(find_orphan(where), pid);
  guest->destroy();
  EXPECT_FALSE(find_orphan(where));
}

TEST_F(Emulated, ARecycledPidIsNotTakenForTheGuest) {
  // Our own pid, with the starting time of an older process.
  std::string stat = fmt::format("{} (old) S", ::getpid());
  for (int field = 4; field <= 30; ++field) stat += " 0";
  replace_file(next_directory() / "process", stat);
  EXPECT_FALSE(adopt(settings_, definition_, directory(0)));
}

TEST_F(Emulated, InheritsNothingAndIsNoChild) {
  const File leaky(::open("/dev/null", O_RDONLY));
  auto guest = start_copy(Start::kEmpty);
  const pid_t pid = Process::find(directory(0) / "process")->pid();
  EXPECT_EQ(::getpgid(pid), pid);
  EXPECT_EQ(::waitpid(-1, nullptr, WNOHANG | __WALL), -1);
  int nulls = 0;
  for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid))) {
    std::error_code closed;
    nulls += std::filesystem::read_symlink(entry, closed) == "/dev/null" ? 1 : 0;
  }
  EXPECT_EQ(nulls, 1);  // its standard input
}

TEST_F(Emulated, AFailureToStartSaysWhy) {
  definition_.set_memory_bytes(kMiB);
  EXPECT_THAT([&] { start_copy(Start::kBoot); },
              ThrowsMessage<Error>(HasSubstr("differ in memory")));
  settings_.emulated_program = "/no/such/program";
  EXPECT_THAT([&] { start_copy(Start::kBoot); }, ThrowsMessage<Error>(HasSubstr("No such file")));
}

}  // namespace
}  // namespace gangway::guest
