#pragma once

#include "guest/migration.h"
#include "guest/vmm.h"
#include "libvirt/checks/same_disks.h"
#include "libvirt/migration/arrival_note.h"
#include "libvirt/migration/hold.h"
#include "libvirt/migration/image_links.h"
#include "libvirt/migration/phases.h"
#include "libvirt/migration/short_slices.h"
#include "libvirt/qemu/domain_memory.h"
#include "libvirt/qemu/records.h"

namespace gangway::libvirt {

// The destination's side of a domain's move. libvirt destroys the new domain if this daemon or
// libvirtd ends before finish(), which follows the handover. Until then nobody can resume it, and
// it writes to no disk.
class Incoming final : public guest::Arrival {
 public:
  // Has libvirt start the domain's QEMU, with empty memory. `offer` is Outgoing::begin()'s.
  Incoming(const guest::Settings& settings, const proto::LibvirtDomain& domain, const Path& notes,
           std::string_view offer);
  size_t annex_pages() const { return offer_.annex_pages(); }

  // Comes next. If that QEMU has other disks open than the source's, this ends it, and throws.
  void take_up(const guest::Process& qemu, const DomainMemory& memory, const ImageLinks& images);

  std::string answer() override { return answer_; }
  void expect_pause() override;
  void load_device_state(std::string_view state) override;
  void note_resumed();  // or left suspended for good

  void finish();  // makes it an ordinary paused domain

  // Destroys the domain, unless finish() has been called. Returns whether it did.
  bool cancel();

  // Destroys the domain if nobody has seen Prepare return. libvirt would keep it. Returns whether
  // it did.
  static bool end_unprepared(const std::string& uri, const std::string& uuid, const Path& notes);
  // Ends the instance's QEMU if an earlier daemon has left it waiting for Finish.
  static void end_unfinished(const proto::LibvirtDomain& domain, const Path& notes);

  // libvirt makes a file for OVMF's variables if the host has none, and never removes it. This
  // does, if the guest never ran in the instance, and libvirt no longer has the domain.
  static void remove_files(const std::string& uri, const std::string& uuid, const Path& notes);

 private:
  std::shared_ptr<DestinationJob> take_job();

  const std::string uri_;
  const std::string uuid_;
  const std::string name_;
  const Path notes_;
  const proto::DomainOffer offer_;
  const Allowed allowed_;
  std::shared_ptr<void> labelling_;  // until take_up(): see expect_labelling()
  std::mutex mutex_;                 // for the next
  std::shared_ptr<DestinationJob> job_;
  std::string answer_;
  std::optional<DestinationDisks> disks_;
  Path tpm_;
  bool expects_pause_ = false;
  std::optional<ShortSlices> slices_;
  std::unique_ptr<EventRecorder> recorder_;
  std::optional<guest::Process> qemu_;
  const DomainMemory* memory_ = nullptr;      // with the last
  const ImageLinks* images_ = nullptr;        // likewise
  std::unique_ptr<QemuRecords> records_;      // likewise
  std::optional<std::string> finish_cookie_;  // once loading has begun
};

}  // namespace gangway::libvirt
