#include "guest/machine.h"
#include "unit/lab_guest/fixture.h"

namespace lab {
namespace {

struct Booted {
  explicit Booted(const Spec& spec) : memory(spec.pages * kPageSize), machine(spec, memory) {
    machine.boot();
  }
  void write(int count) {
    for (int i = 0; i < count; ++i) machine.write();
  }
  Memory memory;
  Machine machine;
};

Spec only(const char* kind, const std::string& name = "a", Json vms = Json::object()) {
  vms["writes"] = {{kind, 1}};
  return spec_of(name, vms);
}

size_t differing_bytes(const Memory& a, const Memory& b) {
  size_t count = 0;
  for (size_t i = 0; i < a.size(); ++i) count += a[i] != b[i] ? 1 : 0;
  return count;
}

TEST(Writes, AReplayAndAMovedGuestFollowTheSameScript) {
  const Spec spec = spec_of("a", {{"zero", 0.2}, {"pools", {{"skewed", 0.3}}}, {"dirty", 5e8}});
  Booted source(spec);
  source.write(20000);
  Memory moved = source.memory;
  Machine destination(spec, moved);
  destination.load(source.machine.save());
  for (int i = 0; i < 20000; ++i) destination.write();
  EXPECT_TRUE(destination.is_intact());
  EXPECT_TRUE(moved == memory_of(spec, 40000));
  EXPECT_LT(destination.save().size(), 1024);
}

TEST(Writes, DirectReadsLeaveWhatAReplayDoes) {
  const Spec spec = spec_of("a", {{"writes", {{"direct", 0.7}, {"patch", 0.2}, {"revert", 0.1}}}});
  const size_t size = spec.pages * kPageSize;
  const std::unique_ptr<void, void (*)(void*)> aligned(aligned_alloc(kPageSize, size), free);
  const std::span memory(static_cast<uint8_t*>(memset(aligned.get(), 0, size)), size);
  Machine machine(spec, memory);
  machine.boot();
  machine.prepare_reads();
  for (int i = 0; i < 10000; ++i) machine.write();
  machine.finish_reads();
  EXPECT_GT(machine.writes(), 12000);
  EXPECT_TRUE(machine.is_intact());
  EXPECT_TRUE(std::ranges::equal(memory, memory_of(spec, machine.writes())));
}

TEST(Writes, EachPageOfADirectReadCountsTowardsItsShare) {
  Script script(spec_of("a", {{"writes", {{"direct", 0.2}, {"patch", 0.8}}}}));
  constexpr double kSteps = 4e6;
  double direct = 0;
  for (int i = 0; i < kSteps; ++i) {
    script.advance([](const Edit&) {},
                   [&](const DirectRead& read) { direct += script.pages_in_run(read.run); });
  }
  EXPECT_NEAR(direct / script.position().writes, 0.2, 0.02);
  EXPECT_NEAR(kSteps / script.position().writes, script.steps_for_each_write(), 0.02);
}

TEST(Writes, ComeInTheirSharesAndMostlyToTheHotPages) {
  constexpr double kWrites = 200000;
  Script script(spec_of("a", {{"hot", 0.125}}));
  std::vector<int> by_page(4096);
  std::map<Edit::Kind, int> by_kind;
  while (script.position().writes < kWrites) {
    script.advance(
        [&](const Edit& edit) {
          ++by_kind[edit.kind];
          if (edit.kind != Edit::kFlipBack) ++by_page[edit.page];
        },
        {});
  }
  EXPECT_NEAR(by_kind[Edit::kPatch] / kWrites, 0.60, 0.005);
  EXPECT_NEAR(by_kind[Edit::kReplace] / kWrites, 0.38, 0.005);
  EXPECT_NEAR(by_kind[Edit::kFlip] / kWrites, 0.02, 0.002);
  EXPECT_NEAR(by_kind[Edit::kFlipBack], by_kind[Edit::kFlip], 1);
  std::ranges::sort(by_page, std::greater{});
  EXPECT_NEAR(std::reduce(&by_page[0], &by_page[512]) / kWrites, 0.9 + 0.1 * 0.125, 0.005);
  EXPECT_GT(by_page[511], 10 * by_page[512]);
}

TEST(Writes, APatchChangesOneTo64Bytes) {
  Booted guest(only("patch", "a", {{"memory", kPageSize}}));
  for (int i = 0; i < 2000; ++i) {
    const Memory before = guest.memory;
    guest.write(1);
    ASSERT_GE(differing_bytes(before, guest.memory), 1);
    ASSERT_LE(differing_bytes(before, guest.memory), 64);
  }
}

TEST(Writes, ARevertPutsTheOldBytesBack) {
  Booted guest(only("revert", "a", {{"dirty", 40 * kPageSize}}));
  const Memory before = guest.memory;
  guest.write(5000);
  EXPECT_GE(differing_bytes(before, guest.memory), 1);
  EXPECT_LE(differing_bytes(before, guest.memory), 4 * 64);
}

TEST(Writes, ZeroClearsAndPoolReadsThePool) {
  const Json small = {{"memory", 64 * kPageSize}, {"pools", {{"small", 0.1}}}};
  EXPECT_TRUE(distinct_pages(memory_of(only("zero", "a", small), 20000)).empty());
  const auto pool = distinct_pages(memory_of(spec_of("b", {{"pools", {{"small", 1}}}})));
  const auto read = distinct_pages(memory_of(only("pool", "a", small), 20000));
  EXPECT_GT(read.size(), 32);
  EXPECT_TRUE(std::ranges::includes(pool, read));
}

TEST(Writes, AnEchoIsSharedWithinATableAndAFreshPageIsNot) {
  const auto shared = [](const char* kind, const char* other_table) {
    Json vms = {{"zero", 1}, {"hot", 1}, {"dirty", 10 * kPageSize}};
    auto a = distinct_pages(memory_of(only(kind, "a", vms), 500));
    vms["name"] = other_table;
    auto b = distinct_pages(memory_of(only(kind, "b", vms), 500));
    a.merge(b);
    return b.size();
  };
  EXPECT_GT(shared("echo", "table"), 300);
  EXPECT_EQ(shared("echo", "another"), 0);
  EXPECT_EQ(shared("fresh", "table"), 0);
  EXPECT_EQ(shared("pool", "table"), 0);
}

TEST(Writes, BurstsAddToTheRateAndAreNotInStep) {
  const Json vms = {{"memory", kPageSize},
                    {"dirty", 10 * kPageSize},
                    {"burst", {{"every", 20}, {"for", 3}, {"dirty", 1000 * kPageSize}}}};
  std::set<int> busiest_seconds;
  for (const char* name : {"a", "b", "c", "d"}) {
    Booted guest(spec_of(name, vms));
    std::vector<uint64_t> due(20);
    for (uint64_t& each : due) each = guest.machine.pass(1);
    EXPECT_NEAR(std::reduce(due.begin(), due.end()), 20 * 10 + 3 * 1000, 1);
    EXPECT_NEAR(std::ranges::min(due), 10, 1);
    EXPECT_NEAR(std::ranges::max(due), 1010, 1);
    busiest_seconds.insert(std::ranges::max_element(due) - due.begin());
  }
  EXPECT_GT(busiest_seconds.size(), 1);
}

}  // namespace
}  // namespace lab
