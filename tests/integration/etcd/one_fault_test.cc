// No fault of one member does more harm than switching that member off. A store that would serve
// without it must serve beside it. Any other must serve once it is abandoned. Nothing is lost.
//
// CI runs a few cases. With GANGWAY_EVERY_CASE set, it has each size, step, fault and victim.
#include <spdlog/spdlog.h>

#include <list>

#include "base/command.h"
#include "etcd/eras.h"
#include "etcd/supervisor/history.h"
#include "etcd/supervisor/member.h"
#include "etcd/supervisor/removal.h"
#include "support/read_only.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

namespace fs = std::filesystem;

// What happens to the store as the fault strikes. They follow docs/store.md.
enum Step {
  kAtRest,
  kNeighbourRestarts,
  kNeighbourReboots,
  kBlackout,
  kJoining,   // a new member has its seat
  kJoined,    // it votes
  kUnlisted,  // the last member is off, and the others no longer list it
  kRemoved,
  kRestored,  // from a backup, and not yet started
  kRestoreServes,
};
constexpr std::array kSteps{
    "AtRest", "NeighbourRestarts", "NeighbourReboots", "Blackout", "Joining",
    "Joined", "Unlisted",          "Removed",          "Restored", "RestoreServes"};
enum Fault {
  kOff,
  kFrozen,
  kHungEtcd,
  kReadOnly,
  kDamagedNotes,
  kEmptyDisk,  // from here on, the disk loses records
  kOldDisk,
  kDamagedLog,
  kDamagedDatabase,
};
constexpr std::array kFaults{"Off",       "Frozen",  "HungEtcd",   "ReadOnly",       "DamagedNotes",
                             "EmptyDisk", "OldDisk", "DamagedLog", "DamagedDatabase"};

struct Case {
  int size;  // before the step
  Step step;
  Fault fault;
  bool strikes_first;  // which leads a recovery; otherwise the last member, or the new one

  bool adds() const { return step == kJoining || step == kJoined; }
  bool removes() const { return step == kUnlisted || step == kRemoved; }
  int final_size() const { return size + adds() - removes(); }
  int victim() const { return strikes_first ? 0 : final_size() - 1; }

  // Of one member, only a fault that keeps its records can be outlived. A new one may have any.
  bool is_possible() const {
    if (size > 1) return true;
    if (adds()) return !strikes_first;
    return strikes_first && fault < kEmptyDisk && (step == kAtRest || step >= kRestored);
  }
  // A member that has rebooted needs a majority of others, or the answers of all.
  bool serves_without_victim() const {
    if (step == kBlackout || step == kRestored) return false;
    return final_size() > (step == kNeighbourReboots ? 3 : 2);
  }
};

std::ostream& operator<<(std::ostream& out, const Case& each) {
  return out << "Of" << each.size << kSteps[each.step] << (each.strikes_first ? "First" : "Last")
             << kFaults[each.fault];
}

std::vector<Case> cases() {
  if (std::getenv("GANGWAY_EVERY_CASE") == nullptr) {
    return {{3, kNeighbourRestarts, kDamagedLog, true}, {3, kRemoved, kDamagedNotes, false}};
  }
  std::vector<Case> all;
  for (const int size : {1, 3, 5}) {
    for (size_t step = 0; step < kSteps.size(); ++step) {
      for (size_t fault = 0; fault < kFaults.size(); ++fault) {
        for (const bool first : {true, false})
          all.push_back({size, static_cast<Step>(step), static_cast<Fault>(fault), first});
      }
    }
  }
  std::erase_if(all, [](const Case& each) { return !each.is_possible(); });
  return all;
}

// Each ends a wait for a store that never serves, so none is a limit on speed.
constexpr Duration kPatience = 150s;
constexpr Duration kGlance = 4s;

void flip_bit(const Path& file, size_t at) {
  const std::string content = fs::exists(file) ? read_file(file) : "";
  if (at >= content.size()) return;
  const std::string flipped(1, static_cast<char>(content[at] ^ 1));
  File::open(file, O_WRONLY).write_at(at, as_bytes(flipped));
}

class OneFault : public testing::TestWithParam<Case> {
 protected:
  Task<> play() {
    co_await cluster_.healthy(case_.size);
    // As the ledger does. A supervisor takes a store without this key for one that was never used.
    co_await cluster_.etcd().transact(era_after({std::string(kHistoryKey)}, /*era=*/1), kPatience);
    co_await put("old");
    if (victim_ < case_.size) cluster_.back_up(victim_);
    co_await put("new");
    co_await begin_step();
    strike();
    end_step();
    if (case_.serves_without_victim()) {
      co_await expect_service("beside the fault");
    } else {
      std::string answer;
      if (!co_await try_await(cluster_.get("key", kGlance), answer)) EXPECT_EQ(answer, value_);
    }
    co_await mend();
    co_await cluster_.healthy(case_.final_size());
    co_await expect_service("at the end");
    EXPECT_EQ(co_await seats(), case_.final_size());
  }

  std::list<ReadOnly> read_only_files() const {
    std::list<ReadOnly> files;
    if (!fs::exists(disk_)) fs::create_directory(disk_);
    files.emplace_back(disk_);
    for (const auto& entry : fs::recursive_directory_iterator(disk_)) files.emplace_back(entry);
    return files;
  }

  const Case case_ = GetParam();

 private:
  Task<> put(std::string value) {
    co_await cluster_.etcd().transact({.writes = {{"key", value}}}, kPatience);
    value_ = value;
  }

  Task<> expect_service(std::string when) {
    spdlog::info("expecting service {}", when);
    EXPECT_EQ(co_await cluster_.get("key", kPatience), value_) << when;
    co_await put(when);
  }

  Task<size_t> seats() {
    co_await cluster_.etcd().transact({}, kPatience);
    const auto list = co_await cluster_.etcd().call("/v3/cluster/member/list", "{}", kPatience);
    co_return list.at("members").size();
  }

  void start(int member, const std::string& abandon = "") {
    cluster_.start(member, abandon, listed_);
  }

  Task<> list_in_turn(int count) {
    listed_ = first(count);
    for (int member = 0; member < std::min(count, case_.size); ++member) {
      cluster_.kill(member);
      start(member);
      co_await cluster_.healthy(case_.size);
    }
  }

  Members first(int count) const {
    return {cluster_.members().begin(), std::next(cluster_.members().begin(), count)};
  }

  Task<> remove_last() {
    const int host = victim_ == 0 ? 1 : 0;
    co_await StoreCluster::forever<Removal>(
        SupervisorSettings{.name = StoreCluster::name(host),
                           .members = listed_,
                           .tls = cluster_.credentials(host).files(),
                           .failure_timeout = 60s})
        .remove(StoreCluster::name(case_.size - 1));
  }

  void etcdctl(std::vector<std::string> words) const {
    words.insert(words.begin(), {"etcdctl", "snapshot"});
    const CommandResult result = run_command(words, {}, kPatience);
    if (result.status != 0) throw Error(Error::kFailed, "etcdctl: {}", result.output);
  }

  void save_backup() {
    const net::TlsFiles& files = cluster_.credentials(0).files();
    etcdctl({"save", backup_, "--endpoints", "https://" + listed_.at("c0"), "--cacert",
             files.authority, "--cert", files.certificate, "--key", files.key});
  }

  void restore_all() {
    std::vector<std::string> urls;
    for (const auto& [name, address] : listed_) urls.push_back(name + "=" + peer_url(address));
    for (int member = 0; member < case_.size; ++member) cluster_.wipe(member);
    for (int member = 0; member < case_.size; ++member) {
      const std::string name = StoreCluster::name(member);
      etcdctl({"restore", backup_, "--name", name, "--data-dir",
               cluster_.disk(member) / "store/etcd", "--initial-cluster",
               fmt::to_string(fmt::join(urls, ",")), "--initial-advertise-peer-urls",
               peer_url(listed_.at(name))});
    }
  }

  Task<> begin_step() {
    if (case_.adds()) {
      co_await list_in_turn(case_.final_size());
      start(case_.size);
      for (const Time end = now() + kPatience; now() < end; co_await sleep(10ms)) {
        if (fs::exists(cluster_.disk(case_.size) / "store/etcd/member/wal")) break;
      }
      if (victim_ == case_.size) cluster_.back_up(victim_);
      if (case_.step == kJoined) co_await cluster_.healthy(case_.final_size());
      if (case_.step == kJoined) co_await put("joined");
    } else if (case_.removes()) {
      co_await list_in_turn(case_.final_size());
      cluster_.wipe(case_.size - 1);
      if (case_.step == kRemoved) co_await remove_last();
      co_await put("without the last");
    } else if (case_.step >= kRestored) {
      co_await cluster_.connect(0).transact({}, kPatience);
      save_backup();
      restore_all();
      if (case_.step == kRestored) co_return;
      for (int member = 0; member < case_.size; ++member) start(member);
      co_await cluster_.healthy(case_.size);
      co_await put("restored");
    }
    if (case_.step == kBlackout) {
      for (int member = 0; member < case_.size; ++member) cluster_.cut_power(member);
    }
  }

  // A member with a damaged disk is started again. Its boot stays the same, so that only the
  // supervisor's own checks can tell.
  void strike() {
    spdlog::info("striking c{}", victim_);
    const bool is_down = case_.step == kBlackout || case_.step == kRestored;
    const Path etcd = disk_ / "store/etcd";
    if (is_down && (case_.fault == kFrozen || case_.fault == kHungEtcd)) start(victim_);
    if (case_.fault == kFrozen) return cluster_.freeze(victim_);
    if (case_.fault == kHungEtcd) return cluster_.freeze_etcd(victim_);
    if (case_.fault == kReadOnly) {
      cluster_.freeze(victim_);
      read_only_ = read_only_files();
      return is_down ? start(victim_) : cluster_.thaw(victim_);
    }
    cluster_.kill(victim_);
    if (case_.fault == kOff) return;
    if (case_.fault == kEmptyDisk) cluster_.wipe(victim_);
    if (case_.fault == kOldDisk) cluster_.put_back_old_disk(victim_);
    if (case_.fault == kDamagedNotes) {
      for (const char* note : {"history", "learner", "restored", "seal", "voters", "witness"})
        flip_bit(etcd / note, 1);
    }
    if (case_.fault == kDamagedLog)
      flip_bit(etcd / "member/wal/0000000000000000-0000000000000000.wal", 40);
    if (case_.fault == kDamagedDatabase) {
      for (const size_t page : {0, 1}) flip_bit(etcd / "member/snap/db", page * 4096 + 16);
    }
    start(victim_);
  }

  void end_step() {
    const int neighbour = victim_ == 0 ? 1 : 0;
    if (case_.step == kNeighbourRestarts) cluster_.kill(neighbour);
    if (case_.step == kNeighbourReboots) cluster_.cut_power(neighbour);
    if (case_.step == kNeighbourRestarts || case_.step == kNeighbourReboots) start(neighbour);
    if (case_.step != kBlackout && case_.step != kRestored) return;
    for (int member = 0; member < case_.size; ++member) {
      if (member != victim_) start(member);
    }
  }

  // What the manual says to do about a member that is off.
  Task<> mend() {
    spdlog::info("switching c{} off", victim_);
    cluster_.cut_power(victim_);
    read_only_.clear();
    if (case_.step == kRestored) {
      restore_all();
      for (int member = 0; member < case_.size; ++member) start(member);
      co_return;
    }
    if (case_.final_size() == 1) co_return start(victim_);
    cluster_.wipe(victim_);
    if (!case_.serves_without_victim()) {
      for (int member = 0; member < case_.final_size(); ++member) cluster_.kill(member);
      for (int member = 0; member < case_.final_size(); ++member) {
        if (member != victim_) start(member, StoreCluster::name(victim_));
      }
    }
    co_await expect_service("without the victim");
    start(victim_);
    // A removal is refused until every supervisor answers.
    for (const Time end = now() + kPatience; case_.step == kUnlisted; co_await sleep(100ms)) {
      const auto refusal = co_await try_await(remove_last());
      if (!refusal) break;
      if (now() > end) throw Error(*refusal);
    }
  }

  const int victim_ = case_.victim();
  StoreCluster cluster_{case_.size + case_.adds(), case_.size};
  Members listed_ = first(case_.size);
  const Path disk_ = cluster_.disk(victim_);
  const Path backup_ = disk_.parent_path() / "backup.db";
  std::list<ReadOnly> read_only_;
  std::string value_;  // the last that was confirmed
};

TEST_P(OneFault, DoesNoMoreHarmThanSwitchingTheMemberOff) {
  if (case_.fault == kReadOnly && geteuid() != 0) GTEST_SKIP() << "it needs root";
  run([&] { return play(); });
}
INSTANTIATE_TEST_SUITE_P(Supervisor, OneFault, testing::ValuesIn(cases()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace gangway::etcd
