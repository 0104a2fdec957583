#pragma once

#include "libvirt/migration/hold.h"
#include "libvirt/migration/image_links.h"
#include "libvirt/migration/job_history.h"
#include "libvirt/migration/state_saver.h"

namespace gangway::libvirt {

// One attempt to save a domain: a migration job, and the watch of what happens to the domain in it.
//
// libvirt can do nothing for a domain while it has that job, and gives up after 30 s: a reboot then
// ends with the domain killed. Nor does anything that it meant to do follow the guest. So whatever
// happens to the domain, other than a suspend, cancels the job at once and fails the move. A
// suspend is noted in the Hold as soon as it is seen, since libvirt undoes it if this daemon dies.
//
// Any thread may call. Every call blocks for a bounded time, and throws Error.
class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  // Begin.
  Attempt(const std::string& uri, const std::string& uuid, const ImageLinks& images, Hold hold);
  void check_before_start();  // throws if the guest cannot be saved as it is
  // Starts Perform, as StateSaver does, and the watch. Once, before the calls below.
  void start(const Path& directory, uint64_t memory_bytes, const std::string& prepared_cookie);

  SourceJob& job() { return *job_; }
  StateSaver& saver() { return *saver_; }

  // Cancels the job and throws, if anything has happened to the domain. Returns whether the guest
  // is meant to run, as far as that is known by now.
  bool check();
  bool was_running_at_begin() const { return known_.at_begin.state == VIR_DOMAIN_RUNNING; }
  void allow_stop();  // by QEMU itself
  void note_stopped_early() { stopped_early_ = true; }
  bool has_stopped_early() const { return stopped_early_; }
  StateSaver::State finish();       // as StateSaver's. check() then knows for sure
  std::optional<Time> last_stop();  // as far as check() has heard
  void end_watch() { is_watched_ = false; }

  // Ends the job. Returns whether somebody else has paused the domain in it, which then stays so.
  // So does one that would run on another's image; its job ends with this object.
  bool cancel();
  // After cancel(): libvirtd has failed, so it has resumed that domain, or will when it returns.
  bool owes_a_suspend() const { return owes_a_suspend_; }

 private:
  JobHistory look();
  JobHistory history_without_libvirtd();
  JobHistory history_with(std::vector<QemuEvents::Event> events);
  void note_if_paused(const std::string& run_state);
  void note_suspend(bool is_suspended);
  bool can_stay_paused();
  bool end_and_keep_pause();

  const std::string uri_;
  const std::string uuid_;
  const ImageLinks images_;
  const Hold hold_;
  QemuEvents events_;  // before Begin, so that none is missed
  const std::shared_ptr<SourceJob> job_;
  std::unique_ptr<StateSaver> saver_;
  std::atomic<bool> stopped_early_ = false;
  std::atomic<bool> is_watched_ = true;
  std::atomic<bool> owes_a_suspend_ = false;
  std::once_flag asking_qemu_;
  std::mutex checking_;  // so that no older look overtakes a newer one

  std::mutex ending_;                 // for the next
  std::optional<bool> stays_paused_;  // once the job has ended

  std::mutex mutex_;  // for the rest
  JobHistory known_;  // all but what look() adds
  // Until allow_stop(). Perform reads the job's connection all the time, so none of these is lost
  // when libvirtd ends.
  std::optional<QemuEvents> events_of_job_;
  bool has_noted_suspend_ = false;  // in `hold_`
  std::string change_;
};

}  // namespace gangway::libvirt
