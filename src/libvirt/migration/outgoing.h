#pragma once

#include "guest/migration.h"
#include "guest/process/process_memory.h"
#include "libvirt/checks/same_disks.h"
#include "libvirt/checks/stalled_disks.h"
#include "libvirt/migration/attempt.h"
#include "libvirt/migration/hold.h"
#include "libvirt/migration/read_only_mounts.h"
#include "libvirt/migration/resume_latch.h"
#include "libvirt/migration/short_slices.h"
#include "libvirt/qemu/domain_memory.h"
#include "libvirt/qemu/throttle.h"

namespace gangway::libvirt {

// The source's side of a domain's moves.
//
// libvirt lets nobody change or resume a domain while it has a migration job. So a job lasts only
// from get_ready() on, and begin() and quiet_stop() each make a brief one. Nothing of QEMU's stream
// reaches the destination before the pause, so after cancel() the same move can start another job.
class Outgoing final : public guest::Departure {
 public:
  // Both memories must outlive it. `directory` is the instance's.
  Outgoing(std::string uri, const proto::LibvirtDomain& domain, const guest::ProcessMemory& memory,
           DomainMemory& with_annex, Path directory, const ImageLinks& images);

  LargeState estimate_large_state() const override;
  std::string begin() override;
  void accept(std::string_view answer) override;
  std::optional<Duration> quiet_stop() override;
  void get_ready() override;
  std::optional<Time> approach_pause(Time deadline) override;
  std::optional<Time> stopped_since() override;
  void pause() override;
  std::string save_device_state() override;
  bool has_latch() const override { return true; }
  void close_latch() override;
  std::optional<Time> stopped_at() const override { return stopped_at_; }
  bool writes_after_saving() const override { return true; }
  bool has_full_channel() const override { return has_full_channel_; }
  size_t pages_in_device_state() const override { return pages_in_state_; }
  void cancel() override;
  void set_throttle(double share) override { throttle_.set(share); }

  std::function<void()> on_saved = [] {};   // from then on, only the ledger may let it run here
  std::function<void()> on_cancel = [] {};  // must end any job that was begun since

  // Why no move can succeed, as earlier ones have shown. Empty once the guest has run since.
  std::string obstacle();
  std::string recent_obstacle();  // of its QEMU, on which a move has failed lately
  std::string obstacle_of_disks() const { return disks_.obstacle(); }

  // Only Begin tells, as of a block job or a device that cannot migrate. So this begins a job for a
  // moment, unless the domain has one.
  std::string why_libvirt_refuses();

  // A save adds them, and cancel() removes them too.
  void remove_read_only_mounts() const { read_only_.remove(); }

  // Whether this instance has ever begun to leave, under any daemon. Any later hold is a source's.
  bool has_begun() const;

  // Stops the domain, whose guest lives on elsewhere, as SourceJob::stop_domain() does.
  void confirm(bool undefine);
  // Leaves the domain paused, and lets others resume it.
  void abandon();

 private:
  template <typename Job, typename... More>
  std::shared_ptr<Job> begin_job(const More&... more);
  std::shared_ptr<Attempt> attempt();
  std::shared_ptr<Attempt> begin_attempt();  // null if there is one already
  Error explain(Attempt& failed, const Error& error);
  void check_blocks();
  void note_if_lasting(const Error& error);
  void open_latch();

  const std::string uri_;
  const std::string uuid_;
  const std::string name_;
  const guest::ProcessMemory& memory_;
  DomainMemory& with_annex_;
  const Path directory_;
  const Path notes_;
  const Hold hold_{notes_};
  const ResumeLatch latch_{uri_, uuid_, memory_.process(), notes_};
  const ImageLinks images_;
  const ReadOnlyMounts read_only_{notes_};
  Throttle throttle_;
  SourceDisks disks_{uri_, uuid_, memory_.process()};
  uint64_t link_tag_ = 0;
  std::string offered_xml_;
  std::string offered_variables_;
  std::string prepared_cookie_;
  std::optional<Time> stopped_at_;
  bool has_full_channel_ = false;
  size_t pages_in_state_ = 0;
  StalledDisks stalls_{uri_, uuid_};
  std::atomic<bool> is_approaching_ = false;  // the pause, in this attempt
  Time approach_ends_;
  Time next_look_at_disks_;
  // Whether QEMU cannot be kept waiting, since it sends so little that the socket takes it all. Its
  // work then begins only with approach_pause().
  std::atomic<bool> starts_late_ = false;
  std::mutex trying_;     // keeps two dry runs from taking each other's job for a move's
  std::mutex beginning_;  // keeps that job from making a move's Begin fail
  std::mutex mutex_;      // for the rest
  std::shared_ptr<Attempt> attempt_;
  std::optional<ShortSlices> slices_;  // from the approach to the end of the attempt
  bool is_latch_in_doubt_ = false;
  std::string recent_obstacle_;
  Time obstacle_stands_until_;
  // If QEMU has saved the domain while it was suspended: as count_processor_turns() was then.
  std::optional<uint64_t> saved_at_turn_;
};

}  // namespace gangway::libvirt
