#pragma once

#include "agent/disks/left_disks.h"
#include "agent/disks/round_policy.h"
#include "agent/disks/sender.h"
#include "disks/custody.h"
#include "disks/write_tracker.h"

namespace gangway::agent {

// The source's end of the move of the disks that a running guest writes. It sends each whole, and
// then what has changed, round after round. Loop only.
class RunningDisks final : public move::LeavingDisks {
 public:
  // The references must outlive it. `fail` aborts the move, after which the calls of `files` throw.
  RunningDisks(DiskParts& parts, FileSender& files, guest::Departure& departure,
               const proto::MoveOrder& order, const proto::LibvirtDomain& domain,
               std::function<void(const Error&)> fail);

  // Comes first, once `files` has opened them. The rounds go on after it has returned.
  Task<> send();
  Task<> end();  // comes last, whatever has happened
  bool has_ended() const { return phase_ == Phase::kEnded; }

  Advice advise(Duration max_pause, double max_throttle) override;
  void set_paused(bool is_paused) override;
  Task<> send_in_pause() override;
  Task<> send_last_round(Time deadline) override;
  Task<std::optional<uint64_t>> check() override;

 private:
  enum class Phase { kRunning, kPaused, kLastRound, kEnded };
  struct Disk {
    std::shared_ptr<OutgoingCopy> copy;
    std::shared_ptr<disks::WriteTracker> tracker{};
    disks::Extents due{};
  };

  Task<> for_each_disk(std::function<Task<>(Disk&)> visit);
  Task<> keep_sending();
  Task<DiskRoundPolicy::Round> send_round(bool is_last);

  DiskParts& parts_;
  FileSender& files_;
  guest::Departure& departure_;
  const std::string guest_;
  const disks::Custody custody_;
  LeftDisks left_;
  const std::function<void(const Error&)> fail_;

  std::vector<Disk> disks_;
  Phase phase_ = Phase::kRunning;
  std::optional<DiskRoundPolicy> policy_;  // once the pause is near
  std::shared_ptr<void> hold_;             // of other moves' bulk, in the pause
  Semaphore round_;
  TaskGroup background_;
  int last_steps_done_ = 0;
  bool is_checked_ = false;
  std::optional<Error> failure_;
  CondVar changed_;
};

}  // namespace gangway::agent
