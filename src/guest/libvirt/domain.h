#pragma once

#include "guest/libvirt/connection.h"
#include "guest/process_memory.h"
#include "guest/vmm.h"

namespace gangway::guest::libvirt {

// One QEMU process of a libvirt domain. If the domain is stopped and started again, that is another
// instance.
//
// Others may pause the domain too, and Gangway must not undo that. So before Gangway pauses it, it
// notes a *hold* in the instance's directory, and resume() resumes only a domain that is held.
class Domain final : public Vmm {
 public:
  // Takes up the process that libvirt has for this domain now, and records it in `directory`. It
  // does not ask libvirtd, so it also works in the middle of a migration.
  static std::unique_ptr<Domain> attach(const Settings& settings,
                                        const proto::GuestDefinition& definition,
                                        const Path& directory);
  static std::unique_ptr<Domain> adopt(const Settings& settings,
                                       const proto::GuestDefinition& definition,
                                       const Path& directory);  // as guest::adopt()

  Domain(const Settings& settings, const proto::GuestDefinition& definition, Path directory,
         const Process& process);

  Memory& memory() override { return memory_; }
  Departure& departure() override;
  Arrival& arrival() override;

  // A domain that was not running stays paused when the hold ends.
  void hold(bool was_running);
  bool is_held() override;
  void resume() override;
  void keep_paused() override;

  bool is_alive() override { return memory_.process().is_alive(); }
  void destroy() override;  // it leaves the definition

 private:
  // Does nothing if the process has gone, since the UUID may then name another.
  void change(std::string_view doing, const std::function<void(const DomainHandle&)>& work);

  Connection& connection_;
  const std::string uuid_;
  const Path directory_;
  ProcessMemory memory_;
};

}  // namespace gangway::guest::libvirt
