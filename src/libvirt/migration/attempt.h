#pragma once

#include "libvirt/migration/device_save.h"
#include "libvirt/migration/hold.h"
#include "libvirt/migration/image_links.h"
#include "libvirt/migration/job_history.h"

namespace gangway::libvirt {

// One attempt to save a domain: a migration job, and the watch of what happens to the domain in it.
//
// libvirt can do nothing for a domain while it has that job, and gives up after 30 s: a reboot then
// ends with the domain killed. Nor does anything that it meant to do follow the guest. So whatever
// happens to the domain, other than a suspend, cancels the job at once and fails the move.
//
// libvirt resumes no guest when such a job ends by itself. If this daemon dies before finish(), the
// job's anchor resumes a guest that stop() has stopped (left_pause.h).
//
// Any thread may call. Every call blocks for a bounded time, and throws Error.
class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  // Begin. `notes` are the instance's.
  Attempt(const std::string& uri, const std::string& uuid, std::string name, guest::Process qemu,
          const ImageLinks& images, Path notes);
  void check_before_start();  // throws if the guest cannot be saved as it is
  void start();               // the watch and the anchor. Once, before the calls below

  SourceJob& job() { return *job_; }

  void check();  // cancels the job and throws, if anything has happened to the domain

  // The pause, in this order. The first begins the Hold, and stops the guest unless others have.
  // The others are as DeviceSave's. The watch ends with the last.
  void stop();
  void hold_qemu();
  std::string finish(uint64_t max_bytes);
  void give_up_disks();
  std::optional<Time> last_stop();  // as far as check() has heard

  // Ends the job, and resumes a guest that stop() has stopped. Returns whether the Hold must leave
  // the guest as it is: it has stopped by itself too, has been suspended since, or would run on
  // another's image.
  bool cancel();
  void abandon();  // leaves the job to its caller, or to the end of this object

 private:
  JobHistory look();
  void explain_failure(const std::function<void()>& step);
  std::string ask_run_state();
  void with_handle(std::string_view doing, void (*work)(const DomainHandle&));
  bool end_job();
  void repair_sleep();

  const std::string uri_;
  const std::string uuid_;
  const std::string name_;
  const guest::Process qemu_;
  const ImageLinks images_;
  const Path notes_;
  QemuEvents events_;  // before Begin, so that none is missed
  const std::shared_ptr<SourceJob> job_;
  const DomainState at_begin_ = events_.look().state;
  DeviceSave save_{job_, qemu_, name_};
  std::atomic<bool> is_watched_ = true;
  std::future<void> checked_while_held_;

  std::mutex ending_;                 // for the next three
  bool has_stopped_it_ = false;       // or has asked libvirt to
  bool is_stop_done_ = false;         // libvirt has said so
  std::optional<bool> stays_paused_;  // once the job has ended

  std::mutex mutex_;       // for the rest
  std::string run_state_;  // in the pause
  std::string change_;
};

}  // namespace gangway::libvirt
