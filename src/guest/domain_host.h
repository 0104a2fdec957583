#pragma once

#include "guest/vmm.h"
#include "proto/doctor.pb.h"
#include "proto/domains.pb.h"

namespace gangway::guest {

// A host's libvirt, apart from the instances that Gangway has taken up: those are each a Vmm.
// Domains are named by their UUIDs. Any thread may call. Every call blocks, for a bounded time, and
// throws Error. One that throws Error::kUnknown may still take effect.
class DomainHost {
 public:
  struct Listed {
    std::string uuid;
    std::string name;
    bool active = false;  // it has a process, which may be paused
  };
  struct Description {
    proto::GuestDefinition definition;  // without a name or a digest
    proto::SavedDomain saved;
    uint64_t stamp = 0;       // as stamp_of() gave it just before
    bool in_transit = false;  // it is paused because somebody is starting or migrating it
  };

  virtual ~DomainHost() = default;

  virtual std::vector<Listed> list() = 0;
  virtual std::optional<Description> describe(const std::string& uuid) = 0;  // if it is active
  // A number that changes whenever the domain is defined again, even unchanged. 0 if it is not
  // defined.
  virtual uint64_t stamp_of(const std::string& uuid) = 0;
  // For each need, why this host does not meet it, or an empty text if it does.
  virtual std::vector<std::string> check_needs(const std::vector<std::string>& needs) = 0;

  // Makes the definition persistent, and sets its autostart, as far as `saved` asks for them.
  virtual void define(const std::string& uuid, const proto::SavedDomain& saved) = 0;
  // Starts the domain paused, unless it is active: from this host's definition, or else `saved`.
  virtual void boot(const std::string& uuid, const proto::SavedDomain& saved) = 0;
  virtual void label(const std::string& uuid, const proto::LabelDomain& labels) = 0;
  // These three do nothing if there is no such domain. The first two survive a loss of power.
  virtual void undefine(const std::string& uuid) = 0;
  virtual void clear_autostart(const std::string& uuid) = 0;
  virtual void start_if_autostart(const std::string& uuid) = 0;

  // For the files that guard domains. It is on the disk that has libvirt's definitions, so that
  // libvirt never starts with a definition but without its guard. It does not block.
  virtual Path guards_dir() const = 0;
  // Makes libvirt refuse, from its next start on, to start any domain whose UUID names a file in
  // `guarded` but none in `permitted`.
  virtual void install_guard(const Path& guarded, const Path& permitted) = 0;

  // These are for `gangway doctor`. The last takes any step but CHECK.
  virtual bool has_started_since_guard() { return true; }  // was installed
  virtual proto::ExaminedHost examine() { return {}; }
  virtual void take_trial_step(const proto::TrialStep&) {}
};

// What the test domain of `gangway doctor --trial` has counted. Reading it blocks.
struct TrialProgress {
  uint32_t laps;
  uint32_t wrong_words;
};
TrialProgress read_trial_progress(const Memory& memory);

inline Path permits_dir(const Path& run_dir) { return run_dir / "permitted-domains"; }

// It does not block.
std::unique_ptr<DomainHost> open_domain_host(const Settings& settings);

}  // namespace gangway::guest
