#pragma once

#include "guest/libvirt/hold.h"
#include "guest/libvirt/migration/state_saver.h"
#include "guest/libvirt/migration/throttle.h"
#include "guest/migration.h"
#include "guest/process/process_memory.h"

namespace gangway::guest::libvirt {

// The source's side of a domain's moves.
//
// libvirt lets nobody change or resume a domain while it has a migration job. So a job lasts only
// from get_ready() on, and begin() and quiet_stop() each make a brief one. Nothing of QEMU's stream
// reaches the destination before the pause, so after cancel() the same move can start another job.
class Outgoing final : public Departure {
 public:
  // `memory` must outlive it. `directory` is the instance's.
  Outgoing(std::string uri, std::string uuid, const ProcessMemory& memory, Path directory);

  std::string begin() override;
  void accept(std::string_view answer) override;
  std::optional<Duration> quiet_stop() override;
  void get_ready() override;
  std::optional<Time> approach_pause(Time deadline) override;
  void pause() override;
  std::string save_device_state() override;
  bool writes_after_saving() const override { return true; }
  bool has_full_channel() const override { return has_full_channel_; }
  void cancel() override;
  void set_throttle(double share) override { throttle_.set(share); }

  // Why the last move failed, if the next would fail in the same way. It says so only once, since
  // an administrator may remove the cause.
  std::string take_obstacle();

  // Stops the domain, whose guest lives on elsewhere, as SourceJob::stop_domain() does.
  void confirm();

 private:
  struct Attempt {
    std::shared_ptr<SourceJob> job;
    std::shared_ptr<StateSaver> saver;
  };

  Attempt attempt();
  void check_blocks();
  Error note_obstacle(std::string obstacle);

  const std::string uri_;
  const std::string uuid_;
  const ProcessMemory& memory_;
  const Path directory_;
  const Hold hold_;
  Throttle throttle_;
  std::string offered_xml_;
  std::string prepared_cookie_;
  bool has_full_channel_ = false;
  std::optional<bool> was_running_;  // when this attempt first approached its pause
  std::mutex mutex_;                 // for the rest
  std::optional<Attempt> attempt_;
  std::string obstacle_;
};

}  // namespace gangway::guest::libvirt
