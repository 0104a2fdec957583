#pragma once

#include "agent/disks/sender.h"
#include "agent/staging/still_pages.h"
#include "move/host.h"
#include "rack/pacer.h"

namespace gangway::agent {

// The source's end of one pass over a guest. It copies a domain's local files, and then offers each
// page that stands still, once. Loop only.
class SourcePass {
 public:
  // `disks` is null on a host without libvirt.
  SourcePass(move::Host& host, DiskParts* disks, proto::MoveOrder order, uint64_t max_log_bytes)
      : host_(host), disks_(disks), order_(std::move(order)), max_log_bytes_(max_log_bytes) {}

  // Returns once no page is on its way. `local_guest` is null if the guest does not run here.
  Task<proto::StagePass> run(std::shared_ptr<guest::LocalGuest> local_guest);
  void stop();
  const proto::MoveOrder& order() const { return order_; }

 private:
  Task<> stage(std::shared_ptr<guest::LocalGuest> local_guest);
  Task<> stage_files(const proto::StagingAccess& access);
  Task<> connect(const proto::StagingAccess& access, std::unique_ptr<StillPages> source);
  Task<> send();
  Task<Duration> tell_progress();
  void check_not_stopped() const;

  move::Host& host_;
  DiskParts* const disks_;
  proto::MoveOrder order_;
  const uint64_t max_log_bytes_;  // for SentLog
  net::ConnectionPtr connection_;
  std::shared_ptr<rack::Pacer> pacer_;
  std::shared_ptr<transfer::PageSender> sender_;
  const StillPages* source_ = nullptr;  // the sender's
  std::optional<FileSender> files_;
  bool is_stopped_ = false;
  bool is_other_guest_ = false;
  bool has_offered_all_ = false;
  CondVar stopping_;
};

}  // namespace gangway::agent
