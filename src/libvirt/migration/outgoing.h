#pragma once

#include "guest/migration.h"
#include "guest/process/process_memory.h"
#include "libvirt/checks/same_disks.h"
#include "libvirt/checks/stalled_disks.h"
#include "libvirt/migration/attempt.h"
#include "libvirt/migration/hold.h"
#include "libvirt/migration/job_starter.h"
#include "libvirt/migration/learned_obstacles.h"
#include "libvirt/migration/managers_xml.h"
#include "libvirt/migration/read_only_mounts.h"
#include "libvirt/migration/resume_latch.h"
#include "libvirt/migration/short_slices.h"
#include "libvirt/qemu/domain_memory.h"
#include "libvirt/qemu/records.h"
#include "libvirt/qemu/throttle.h"
#include "libvirt/storage/table_rounds.h"
#include "libvirt/storage/tracked_disk.h"

namespace gangway::libvirt {

// The source's side of a domain's moves.
//
// libvirt lets nobody change or resume a domain while it has a migration job. So a job lasts only
// from get_ready() on, and begin() makes a brief one. Nothing of the job
// reaches the destination before the pause, so after cancel() the same move can start another job.
class Outgoing final : public guest::Departure {
 public:
  // Both memories must outlive it. `directory` is the instance's.
  Outgoing(std::string uri, const proto::LibvirtDomain& domain, const guest::ProcessMemory& memory,
           DomainMemory& with_annex, const Path& directory, const ImageLinks& images);

  LargeState estimate_large_state() const override;
  Duration time_round_of_tables() const override { return libvirt::time_round_of_tables(name_); }
  void replace_xml(const std::string& source, const std::string& destination) override {
    managers_xml_ = {source, destination};
  }
  std::shared_ptr<disks::WriteTracker> track_disk(const File& file, const Path& path) override;
  std::string begin() override;
  void accept(std::string_view answer) override;
  std::optional<Duration> quiet_stop() override;
  void get_ready() override;
  std::optional<Time> approach_pause() override;
  void pause() override;
  std::string save_device_state() override;
  bool has_latch() const override { return true; }
  void close_latch() override;
  std::optional<Time> stopped_at() const override { return stopped_at_; }
  bool writes_after_saving() const override { return true; }
  bool has_full_channel() const override { return has_full_channel_; }
  size_t pages_in_device_state() const override { return pages_in_state_; }
  void cancel() override;
  void set_throttle(double share, Time until) override { throttle_.set(share, until); }

  std::function<void()> on_saved = [] {};   // from then on, only the ledger may let it run here
  std::function<void()> on_cancel = [] {};  // must end any job that was begun since

  LearnedObstacles& obstacles() { return obstacles_; }
  std::string obstacle_of_disks() const;
  std::string why_libvirt_refuses() { return jobs_.why_libvirt_refuses(); }

  // A save adds them, and cancel() removes them too.
  void remove_read_only_mounts() const { read_only_.remove(); }

  // Whether this instance has ever begun to leave, under any daemon. Any later hold is a source's.
  bool has_begun() const;

  // Stops the domain, whose guest lives on elsewhere, as SourceJob::stop_domain() does.
  void confirm(bool undefine);
  // Leaves the domain paused, and lets others resume it.
  void abandon();

 private:
  std::shared_ptr<Attempt> attempt();
  bool begin_attempt();  // false if there is one already
  void check_devices_are_saved();
  SmallBlocks read_saved_blocks();
  LargeBlocks list_moved_blocks() const;
  void open_latch();
  void end_attempt();

  const std::string uri_;
  const std::string uuid_;
  const std::string name_;
  const guest::ProcessMemory& memory_;
  DomainMemory& with_annex_;
  const Path notes_;
  const Hold hold_{notes_};
  const ResumeLatch latch_{uri_, uuid_, memory_.process(), notes_};
  const ImageLinks images_;
  const ReadOnlyMounts read_only_{notes_};
  JobStarter jobs_{uri_, uuid_, name_, hold_};
  LearnedObstacles obstacles_;
  Throttle throttle_;
  SourceDisks disks_{uri_, uuid_, memory_.process()};
  std::map<Path, std::weak_ptr<TrackedDisk>> tracked_;
  uint64_t link_tag_ = 0;
  std::vector<uint64_t> linked_images_;
  ManagersXml managers_xml_;
  std::string offered_xml_;
  std::string machine_;
  std::string offered_variables_;
  std::unique_ptr<QemuRecords> records_;  // from begin() on
  std::vector<std::string> offered_devices_;
  SmallBlocks blocks_at_pause_;
  std::string finish_cookie_;
  std::optional<Time> stopped_at_;
  bool has_full_channel_ = false;
  size_t pages_in_state_ = 0;
  StalledDisks stalls_{uri_, uuid_};
  std::mutex mutex_;  // for the rest
  std::shared_ptr<Attempt> attempt_;
  std::optional<ShortSlices> slices_;  // from the pause to the end of the attempt
  bool is_latch_in_doubt_ = false;
};

}  // namespace gangway::libvirt
