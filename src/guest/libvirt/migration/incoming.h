#pragma once

#include "guest/libvirt/hold.h"
#include "guest/libvirt/migration/phases.h"
#include "guest/libvirt/migration/same_disks.h"
#include "guest/migration.h"
#include "guest/vmm.h"

namespace gangway::guest::libvirt {

// The destination's side of a domain's move. libvirt destroys the new domain if this daemon or
// libvirtd ends before finish(), which follows the handover. Until then nobody can resume it, and
// it writes to no disk.
class Incoming final : public Arrival {
 public:
  // Has libvirt start the domain's QEMU, with empty memory. `offer` is Outgoing::begin()'s.
  Incoming(const Settings& settings, const proto::LibvirtDomain& domain, const Path& directory,
           std::string_view offer);

  // If that QEMU has other disks open than the source's, this ends it, and throws.
  void check_disks(const Settings& settings, const std::string& uuid, const Process& qemu,
                   std::string_view offer);

  const std::vector<OpenDisk>& open_disks() const { return disks_->open(); }  // after that

  std::string answer() override { return answer_; }
  void load_device_state(std::string_view state) override;

  void set_process(const Process& qemu) { qemu_ = qemu; }  // before load_device_state()
  void finish();                                           // makes it an ordinary paused domain

  // Destroys the domain, unless finish() has been called. Returns whether it did.
  bool cancel();

  // Destroys the domain if an earlier daemon died inside Prepare, after which libvirt keeps it.
  static void end_unfinished(const std::string& uri, const std::string& uuid,
                             const Path& directory);

  // libvirt makes a file for OVMF's variables if the host has none, and never removes it. It is
  // kept once the instance in `directory` may be the guest. If that has gone earlier, it is
  // removed.
  static void keep_files(const Path& directory);
  static void remove_files(const std::string& uri, const std::string& uuid, const Path& directory);

 private:
  std::shared_ptr<DestinationJob> take_job();

  const Path directory_;
  const Allowed allowed_;
  const Hold hold_;
  std::mutex mutex_;  // for the next
  std::shared_ptr<DestinationJob> job_;
  std::string answer_;
  std::optional<DestinationDisks> disks_;
  bool has_variables_ = false;  // in a file of this host's own
  Path tpm_;
  std::optional<Process> qemu_;
  std::optional<std::string> performed_cookie_;  // once loading has begun
};

}  // namespace gangway::guest::libvirt
