#pragma once

#include <set>

#include "base/async.h"
#include "base/pool.h"

namespace gangway::vault {

// The threads that wait for a vault's disk. A disk that hangs must not take those that guests need.
Pool& disk_threads();

// The disk under one vault. Reads, writes and syncs go through it, so it knows when the disk
// returns errors or hangs. A call that hangs cannot be cancelled, but nobody has to wait for it.
// Loop only.
class Disk : public std::enable_shared_from_this<Disk> {
 public:
  // A disk that hangs for one of these may still do the other.
  enum Access { kRead, kWrite };

  // Runs the work in a thread, and waits for it however long that takes.
  Task<> run(Access access, std::function<void()> work, Priority priority = Priority::kNormal);
  // Runs the task, but throws as soon as the disk hangs. The task then goes on alone, so it must
  // own all that it uses.
  Task<> unless_hung(Access access, std::function<Task<>()> task);
  // Both of those, for work that has a result.
  template <typename Work, typename Result = std::invoke_result_t<Work>>
  Task<Result> get(Access access, Work work, Priority priority = Priority::kNormal) {
    const auto result = std::make_shared<std::optional<Result>>();
    const std::function<void()> keep = [result, work] { result->emplace(work()); };
    const std::function<Task<>()> task = [=, this] { return run(access, keep, priority); };
    co_await unless_hung(access, task);
    co_return std::move(**result);
  }
  // Waits for the condition, but throws as soon as the disk hangs.
  Task<> await(Access access, CondVar& changed, std::function<bool()> condition);
  void check_not_hung(Access access) const;  // throws Error::kUnknown, as those do

  // Why this disk cannot be relied on just now, or empty. To be full is no fault.
  std::string fault() const;
  void note_error(const Error& error);

  // A *recovery* is a restore, or the rebuilding of a replica. It goes before a drain's first
  // rounds, since a guest is down or one failure from being lost. It counts only while it gets on,
  // or waits for this disk: one that waits for another host or for the cap gains nothing from an
  // idle disk.
  Task<> for_recovery(Task<> work);  // for a step that waits for this disk
  void note_recovery();              // a frame has come from a neighbour, or gone to one
  Task<> write_for_recovery(Task<> write, uint64_t bytes);
  // For any other write. Waits while recoveries are writing, until they have had their share.
  Task<> give_way_to_recoveries();
  bool is_recovering() const { return recovering_ > 0 || now() < recovering_until_; }

  // Grows whenever a log finds that frames have gone which it could read before.
  uint64_t losses = 0;
  uint64_t bytes_written = 0;  // to logs
  Duration delay() const;      // the age of the oldest unfinished write or sync

 private:
  Duration patience() const;
  Task<> watch();

  std::array<std::multiset<Time>, 2> under_way_;  // by Access: when each call began
  std::array<Time, 2> oldest_ended_{};            // by Access: when the oldest of those last ended
  std::array<bool, 2> hung_{};                    // by Access
  bool watching_ = false;
  Duration slowest_{};  // of the calls that have succeeded lately
  Time slowest_at_;
  int recovering_ = 0;
  int recovery_writes_ = 0;  // of those
  uint64_t recovered_bytes_ = 0;
  Time recovering_until_;
  std::string last_error_;
  Time last_error_at_;
};

}  // namespace gangway::vault
