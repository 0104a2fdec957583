#pragma once

#include "guest/process/process_memory.h"
#include "guest/vmm.h"
#include "libvirt/migration/arrival_note.h"
#include "libvirt/migration/idle_job.h"
#include "libvirt/migration/incoming.h"
#include "libvirt/migration/outgoing.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {

// One QEMU process of a libvirt domain. If the domain is stopped and started again, that is another
// instance. resume() resumes only a domain that has a Hold.
class Domain final : public guest::Vmm {
 public:
  static constexpr char kAnnex[] = "annex";  // in its notes

  Domain(const guest::Settings& settings, const proto::GuestDefinition& definition,
         const Path& directory, const guest::Process& process);
  // instances.h calls one of these two next.
  void take_over();  // from an earlier daemon, if that has left notes
  void begin_arrival(std::unique_ptr<Incoming> incoming);

  guest::Memory& memory() override { return with_annex_; }
  guest::Departure& departure() override { return outgoing_; }
  guest::Arrival& arrival() override;

  bool is_held() override { return hold_.exists(); }
  void resume() override;
  std::optional<Time> resumed_at() const override { return resumed_at_; }
  std::string finish_arrival() override;
  std::string resume_arrival() override;
  bool forbid_resume() override;
  Ran ran_since_arrival() override;
  void stay_suspended() override;
  void keep_paused() override;
  void leave_to_administrator() override;
  bool was_open_to_commands() override { return had_lost_job_ || idle_job_.has_found_gap(); }

  std::string why_unmovable() override;
  std::string foresee_refusal() override;
  bool has_other_memory() override;
  bool is_alive() override { return memory_.process().is_alive(); }
  void destroy() override;  // it leaves the definition, unless it has been told this:
  void set_undefines(bool undefines) override { undefines_ = undefines; }

 private:
  void end_own_stop();
  void try_to_activate_disks();
  void try_to_announce();
  void try_to_end_quiet_stop();
  // Does nothing if the process has gone, since the UUID may then name another.
  void change(std::string_view doing, const std::function<void(const DomainHandle&)>& work);

  void end_copy_that_owns_disks();
  void confirm();
  void allow_resume();
  void settle_images();

  Connection& connection_;
  const std::string uri_;
  const proto::LibvirtDomain domain_;
  const std::string uuid_;
  const Path directory_;
  const Path notes_;
  const Hold hold_{notes_};
  const ArrivalNote arrival_{notes_};
  const ResumeLatch latch_;
  OwnerLock owners_at_source_;
  guest::ProcessMemory memory_;
  DomainMemory with_annex_{memory_, notes_ / kAnnex};
  const ImageLinks images_;
  Outgoing outgoing_;
  std::atomic<bool> undefines_ = false;
  std::atomic<bool> had_lost_job_ = false;  // when it was ended
  std::optional<Time> resumed_at_;          // by resume_arrival()
  bool has_tried_latch_ = false;            // in keep_paused()
  std::unique_ptr<Incoming> incoming_;      // if this daemon made the instance for a move
  IdleJob idle_job_;
};

}  // namespace gangway::libvirt
