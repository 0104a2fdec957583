#pragma once

#include "guest/libvirt/migration/finish_note.h"
#include "guest/libvirt/migration/incoming.h"
#include "guest/libvirt/migration/keeper.h"
#include "guest/libvirt/migration/outgoing.h"
#include "guest/libvirt/owners.h"
#include "guest/process/process_memory.h"
#include "guest/vmm.h"

namespace gangway::guest::libvirt {

// One QEMU process of a libvirt domain. If the domain is stopped and started again, that is another
// instance. resume() resumes only a domain that has a Hold.
class Domain final : public Vmm {
 public:
  // Takes up the process that libvirt has for this domain now, and records it in `directory`. It
  // does not ask libvirtd, so it also works in the middle of a migration.
  static std::unique_ptr<Domain> attach(const Settings& settings,
                                        const proto::GuestDefinition& definition,
                                        const Path& directory, bool is_booted = false);
  // Starts an empty instance for a move, as guest::start().
  static std::unique_ptr<Domain> receive(const Settings& settings,
                                         const proto::GuestDefinition& definition,
                                         const Path& directory, std::string_view offer);
  static bool is_latched(const proto::LibvirtDomain& domain);  // it does not ask libvirtd
  static std::unique_ptr<Domain> adopt(const Settings& settings,
                                       const proto::GuestDefinition& definition,
                                       const Path& directory);  // as guest::adopt()

  Domain(const Settings& settings, const proto::GuestDefinition& definition, const Path& directory,
         const Process& process);

  Memory& memory() override { return memory_; }
  Departure& departure() override { return outgoing_; }
  Arrival& arrival() override;

  void hold(bool was_running) { hold_.begin(was_running); }
  bool is_held() override { return hold_.exists(); }
  void resume() override;
  std::string finish_arrival() override;
  bool is_arriving() override;
  std::string resume_arrival() override;
  bool forbid_resume() override;
  void keep_paused() override;
  void leave_to_administrator() override;

  std::string why_unmovable() override;
  std::string foresee_refusal() override;
  bool has_other_memory() override;
  bool is_alive() override { return memory_.process().is_alive(); }
  void destroy() override;  // it leaves the definition, unless it has been told this:
  void set_undefines(bool undefines) override { undefines_ = undefines; }

 private:
  void try_to_activate_disks();
  void try_to_end_quiet_stop();
  // Does nothing if the process has gone, since the UUID may then name another.
  void change(std::string_view doing, const std::function<void(const DomainHandle&)>& work);

  void end_copy_that_owns_disks();
  void confirm();
  void protect_files();
  void settle_images();

  Connection& connection_;
  const std::string uri_;
  const proto::LibvirtDomain domain_;
  const std::string uuid_;
  const Path directory_;
  const Hold hold_;
  const FinishNote finish_{directory_, uuid_};
  const Latch latch_;
  Owners owners_at_source_;
  Owners owners_at_destination_;
  ProcessMemory memory_;
  const OwnImages images_;
  Outgoing outgoing_;
  std::atomic<bool> undefines_ = false;
  bool has_tried_latch_ = false;  // in keep_paused()
  // If an earlier daemon left it held, and the guest may have run since.
  std::optional<std::filesystem::file_time_type> left_held_at_;
  std::unique_ptr<Incoming> incoming_;  // if this daemon made the instance for a move
  Keeper keeper_;
};

}  // namespace gangway::guest::libvirt
