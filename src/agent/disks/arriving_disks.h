#pragma once

#include "agent/disks/arriving_files.h"
#include "disks/custody.h"
#include "move/local_disks.h"

namespace gangway::agent {

// The destination's end of the move of the disks that a running guest writes. Until accept() its
// copies are torn, and have their names only while libvirt starts the new QEMU: the domain is not
// defined here then. See disks/custody.h. Loop only.
class ArrivingDisks final : public move::ArrivingDisks {
 public:
  ArrivingDisks(DiskParts& parts, std::shared_ptr<ArrivingFiles> files,
                const proto::GuestRecord& record);

  Task<> before_start();
  // From the definition on. It throws if the images' headers have come to name other files.
  std::function<void()> check_headers;
  Task<> discard();  // if the new instance or its move file could not be made

  void set_paused(bool is_paused) override { hold_ = is_paused ? parts_.queue.hold() : nullptr; }
  Task<> accept() override;
  Task<> give_names() override;
  Task<> take_names_back() override;

 private:
  DiskParts& parts_;
  const std::shared_ptr<ArrivingFiles> files_;
  const proto::GuestRecord record_;
  const proto::LibvirtDomain& domain_ = record_.definition().libvirt();
  const disks::Custody custody_;
  std::shared_ptr<void> hold_;  // of other moves' bulk, in the pause
};

// Removes the torn copies that a crash has left before their move had its file. It never returns.
Task<> keep_removing_torn_disks(DiskParts& parts, std::function<bool(uint64_t move)> is_wanted);

}  // namespace gangway::agent
