#include "vault/disk.h"

#include <algorithm>

namespace gangway::vault {
namespace {

// A disk hangs if one call takes this long. One that is only very slow is given longer, once it
// has shown that it does finish. Otherwise a rack with no better disk could never commit.
constexpr Duration kLeastPatience = 10s;
constexpr Duration kMostPatience = 2min;
constexpr Duration kSlownessLasts = 5min;
constexpr Duration kLookEvery = 500ms;
// Longer than the delay between two tries of a write, a repair or a probe.
constexpr Duration kErrorLasts = 5s;
// Longer than a frame takes between neighbours that are busy with a drain.
constexpr Duration kRecoveryLasts = 500ms;
// Between two short writes of another log. A mirror that takes nothing for 6 s is given up.
constexpr uint64_t kRecoveriesShare = 8 * kMiB;
constexpr Duration kMaxGivingWay = 1500ms;

}  // namespace

Pool& disk_threads() {
  static auto* pool = new Pool(32, -10, 0);  // as blocking()
  return *pool;
}

Task<> Disk::run(Access access, std::function<void()> work, Priority priority) {
  const auto self = shared_from_this();
  const Time began = now();
  const auto entry = under_way_[access].insert(began);
  if (!std::exchange(watching_, true)) spawn("watching the disk", [self] { return self->watch(); });
  const auto error = co_await try_await(disk_threads().run(std::move(work), priority));
  if (entry == under_way_[access].begin()) oldest_ended_[access] = now();
  under_way_[access].erase(entry);
  if (error) {
    note_error(*error);
    throw Error(*error);
  }
  if (now() - began > slowest_ || now() > slowest_at_ + kSlownessLasts) {
    slowest_ = now() - began;
    slowest_at_ = now();
  }
}

Duration Disk::patience() const {
  if (now() > slowest_at_ + kSlownessLasts) return kLeastPatience;
  return std::clamp(2 * slowest_, kLeastPatience, kMostPatience);
}

Task<> Disk::watch() {
  // Time in which this whole process stood still is not the disk's.
  for (Time awake_since = now(); !under_way_[kRead].empty() || !under_way_[kWrite].empty();) {
    const Time before = now();
    co_await sleep(kLookEvery);
    if (now() > before + 4 * kLookEvery) awake_since = now();
    for (const Access access : {kRead, kWrite}) {
      const std::multiset<Time>& calls = under_way_[access];
      // A call may have had to queue behind those that began before it.
      const Time since = std::max(awake_since, oldest_ended_[access]);
      hung_[access] = !calls.empty() && now() > std::max(*calls.begin(), since) + patience();
    }
  }
  hung_ = {};
  watching_ = false;
}

Task<> Disk::unless_hung(Access access, std::function<Task<>()> task) {
  struct Outcome {
    bool is_known = false;
    std::optional<Error> error;
    CondVar changed;
  };
  check_not_hung(access);
  const auto outcome = std::make_shared<Outcome>();
  spawn("using the disk", [self = shared_from_this(), outcome, task = std::move(task)]() -> Task<> {
    outcome->error = co_await try_await(task());
    outcome->is_known = true;
    outcome->changed.notify();
  });
  co_await await(access, outcome->changed, [&] { return outcome->is_known; });
  if (outcome->error) throw Error(*outcome->error);
}

Task<> Disk::await(Access access, CondVar& changed, std::function<bool()> condition) {
  while (!condition()) {
    check_not_hung(access);
    co_await changed.wait(now() + kLookEvery);
  }
}

void Disk::check_not_hung(Access access) const {
  if (!hung_[access]) return;
  throw Error(Error::kUnknown, "the vault's disk does not finish a {}",
              access == kRead ? "read" : "write");
}

Task<> Disk::for_recovery(Task<> work) {
  const auto self = shared_from_this();
  ++recovering_;
  const auto error = co_await try_await(std::move(work));
  --recovering_;
  if (error) throw Error(*error);
}

Task<> Disk::write_for_recovery(Task<> write, uint64_t bytes) {
  const auto self = shared_from_this();
  ++recovery_writes_;
  const auto error = co_await try_await(for_recovery(std::move(write)));
  --recovery_writes_;
  recovered_bytes_ += bytes;
  if (error) throw Error(*error);
}

Task<> Disk::give_way_to_recoveries() {
  const uint64_t enough = recovered_bytes_ + kRecoveriesShare;
  const Time end = now() + kMaxGivingWay;
  while (recovery_writes_ > 0 && recovered_bytes_ < enough && now() < end) co_await sleep(2ms);
}

void Disk::note_recovery() { recovering_until_ = now() + kRecoveryLasts; }

void Disk::note_error(const Error& error) {
  if (error.kind() != Error::kFailed) return;
  last_error_ = error.what();
  last_error_at_ = now();
}

std::string Disk::fault() const {
  if (hung_[kRead] || hung_[kWrite]) return "it hangs";
  return now() < last_error_at_ + kErrorLasts ? last_error_ : "";
}

Duration Disk::delay() const {
  return under_way_[kWrite].empty() ? Duration() : now() - *under_way_[kWrite].begin();
}

}  // namespace gangway::vault
