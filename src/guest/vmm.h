#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "base/units.h"
#include "guest/memory.h"
#include "guest/migration.h"
#include "proto/ledger.pb.h"

namespace gangway::guest {

// The virtual machine monitor of one instance. It is a separate process, which outlives the daemon
// and this object. The rest of Gangway knows emulated guests and domains only through this
// interface.
//
// Every call but memory() may block, for a bounded time, and throws Error. Any thread may call.
class Vmm {
 public:
  virtual ~Vmm() = default;

  // The same object, of the same size, for as long as this one lives.
  virtual Memory& memory() = 0;

  // Its part in moves. Both are valid while this object lives, and getting them does not block.
  virtual Departure& departure() = 0;
  virtual Arrival& arrival() = 0;  // only of an instance that was started as Start::kEmpty

  virtual void resume() = 0;  // it is safe to repeat
  // When the last resume let the guest run, if that was before it returned. It does not block.
  virtual std::optional<Time> resumed_at() const { return std::nullopt; }

  // An instance that a move has brought starts in two steps, after the handover. Each returns why
  // not if the instance cannot run and certainly never has, and the caller then destroys it.
  // Until the first, nobody can resume it, and it may end with this daemon.
  virtual std::string finish_arrival() { return ""; }
  // The second is its first resume(). If that throws, the instance may have run.
  virtual std::string resume_arrival() {
    resume();
    return "";
  }

  // After a refusal: keeps everybody from resuming it, even if this daemon dies. Returns whether it
  // is paused and will stay so. The calls that resume it undo this.
  virtual bool forbid_resume() { return true; }

  // For a held instance that is paused after an earlier daemon's finish_arrival(): whether others
  // have run it since. If so, the pause is theirs.
  enum class Ran { kNo, kYes, kUnknown };
  virtual Ran ran_since_arrival() { return Ran::kNo; }
  virtual void stay_suspended() {}  // makes the calls that resume it only end its hold

  // These three matter only for an instance that others can pause and resume as well.
  virtual bool is_held() { return false; }  // whether Gangway has paused it, or is about to
  virtual void keep_paused() {}             // pauses it again if need be, and keeps others out
  virtual void leave_to_administrator() {}  // lets others resume it, though it is still held

  // Whether others could change its paused copy for a while. It does not block.
  virtual bool was_open_to_commands() { return false; }

  // Why no move could succeed while the guest stays as it is. Empty if one could.
  virtual std::string why_unmovable() { return ""; }
  // For a dry run: that, or what each attempt would fail on if the guest were moved now.
  virtual std::string foresee_refusal() { return why_unmovable(); }
  // Whether memory() no longer has the process's RAM blocks, so that it must be adopted again.
  virtual bool has_other_memory() { return false; }

  virtual bool is_alive() = 0;  // does not block
  // Ends the process, and waits until it can no longer run.
  virtual void destroy() = 0;
  // Lets destroy() remove a held domain's definition in the same step, if it can. It does not
  // block.
  virtual void set_undefines(bool) {}
};

// A monitor that takes a move's orders directly, with nothing between it and this daemon.
class DirectVmm : public Vmm, public Departure, public Arrival {
 public:
  Departure& departure() final { return *this; }
  Arrival& arrival() final { return *this; }

  std::optional<Duration> quiet_stop() final {
    const Time began = now();
    return quiesce() ? std::optional(now() - began) : std::nullopt;
  }
  virtual bool quiesce() { return false; }  // as quiet_stop()
};

// How a host runs guests: the [guests] table of its configuration.
struct Settings {
  std::string host;  // this host's name
  Path emulated_program = "gangway-guest";
  bool track_writes = true;  // which reaches into their processes during a move
  std::string libvirt_uri;   // empty if this host's domains are none of Gangway's business
  std::vector<std::string>
      allow;  // what other hosts' domains may reach here (libvirt/definition/access.h)
  std::vector<Path> disk_directories{"/var/lib/libvirt/images"};  // see disks/directories.h
  Duration keep_old_disks = 24h;                                  // see disks/custody.h
};

enum class Start {
  kBoot,   // an emulated guest, as its definition says
  kEmpty,  // with all memory zero, to be filled
  kFound,  // a domain that libvirt runs already: it is neither started nor paused
};

// Starts an emulated guest's instance, paused. It keeps its sockets in `directory`, which the
// caller has made on a tmpfs and removes after destroy().
std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how, std::string_view offer = {});

// Takes over the instance that an earlier daemon started in `directory`, running or paused as it
// is. Null only if its process is certainly gone, or never came up and has now been ended.
std::unique_ptr<Vmm> adopt(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory);

// Asks the kernel for a live emulated guest that was started in a directory of this name, wherever
// that directory is now, and even if it has been removed or unmounted. It looks at every process.
std::optional<pid_t> find_orphan(const Path& directory);

// Whether running it can change something outside its memory, such as a disk. If so, its image is
// no longer safe to restore once it has resumed. It is true unless the definition rules that out.
bool writes_to_disk(const proto::GuestDefinition& definition);

}  // namespace gangway::guest
