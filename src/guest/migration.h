// The hypervisor's part in a move: everything but the pages of memory, which Gangway moves itself.
//
//   Departure, at the source                        Arrival, at the destination
//     begin() ------------------ offer -----------> DomainHost::receive()
//     accept() <---------------- answer ----------- answer()
//     quiet_stop(), get_ready()                        the pages are arriving meanwhile
//     approach_pause(), pause()
//     save_device_state() ------ state -----------> load_device_state()
//     cancel() and Vmm::resume(), or Vmm::destroy()     Vmm::destroy(), or Vmm::finish_arrival()
//
// Every call may block, for a bounded time, and throws Error. Any thread may call, one at a time;
// only set_throttle() and cancel() may overlap other calls.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/file.h"
#include "base/units.h"

namespace gangway::disks {
class WriteTracker;
}

namespace gangway::guest {

// Beyond the first part, a state is a display's pixels, of which the guest has a copy in its
// memory.
constexpr uint64_t max_device_state_bytes(uint64_t memory_bytes) {
  return 128 * kMiB + std::min<uint64_t>(memory_bytes, kGiB);
}

// The source's side of an instance's moves. The defaults suit a guest that stops when it is told
// to, and whose destination needs only its definition.
class Departure {
 public:
  virtual ~Departure() = default;

  // What its device state would have now beyond the usual few hundred KB. It may overlap any call.
  struct LargeState {
    uint64_t bytes = 0;
    uint64_t compressed_bytes = 0;
  };
  virtual LargeState estimate_large_state() const { return {}; }
  // The least that each round of its local disks would take for their qcow2 tables. Likewise.
  virtual Duration time_round_of_tables() const { return {}; }

  // Before begin(), for a local disk that the move copies. It is tracked while the result lives.
  virtual std::shared_ptr<disks::WriteTracker> track_disk(const File&, const Path&) {
    return nullptr;
  }

  // From now on begin() offers a manager's XML, and throws unless the domain's is still `source`.
  virtual void replace_xml(const std::string& /*source*/, const std::string& /*destination*/) {}
  // Starts a move, and returns what the destination needs in order to start its instance.
  virtual std::string begin() { return ""; }
  virtual void accept(std::string_view /*answer*/) {}

  // Stops the guest until its I/O in flight has ended, and lets it run on. Returns how long it
  // stood still, or nothing if that cannot be done. If it throws, the guest may have been left
  // paused. It undoes get_ready().
  virtual std::optional<Duration> quiet_stop() = 0;
  // Does the hypervisor's slow work for a pause, while the guest runs. It is safe to repeat.
  virtual void get_ready() {}
  // Asks for the pause, after get_ready(). Returns the time from which the pause counts. Returns
  // nothing if the guest cannot be stopped quickly just now, and is then called again.
  virtual std::optional<Time> approach_pause() { return now(); }
  // When it returns, neither the memory nor the devices change until save_device_state() or
  // cancel() is called. The hypervisor may answer nobody meanwhile. Once for each pause.
  virtual void pause() = 0;
  // At most once for each pause, when all memory has been sent. From its return on, the guest stays
  // paused even if this daemon dies.
  virtual std::string save_device_state() = 0;
  // Then, if others than this daemon could resume the guest: keeps them from it, and gives up
  // its disks.
  virtual bool has_latch() const { return false; }
  virtual void close_latch() {}
  // Then: when the guest really stopped, if the hypervisor has told. It does not block.
  virtual std::optional<Time> stopped_at() const { return std::nullopt; }
  // Whether its devices may go on from then, and write to the memory of the paused guest. QEMU's
  // serve their channels. It does not block.
  virtual bool writes_after_saving() const { return false; }
  // Whether that state has data that waits in a channel, and that loading would write away. It does
  // not block.
  virtual bool has_full_channel() const { return false; }
  // How many pages of memory that state contains, not counting zeros. It does not block.
  virtual size_t pages_in_device_state() const { return 0; }
  // Undoes get_ready() and all that followed, and makes those calls throw if they are under way.
  // The guest may run again at once, and does after Vmm::resume(). The move may then try again.
  virtual void cancel() {}

  // Throttles the guest for this share of its time; 0 ends the throttle. It ends by itself at
  // `until`, so that a daemon that dies or stalls cannot hold a guest back for longer.
  virtual void set_throttle(double share, Time until) = 0;
};

// The destination's side of the move that made an empty instance.
class Arrival {
 public:
  virtual ~Arrival() = default;

  virtual std::string answer() { return ""; }  // for Departure::accept(); does not block
  virtual void expect_pause() {}               // soon; it does not block
  // Once, when the memory has been filled. The instance stays paused, and does not open its disks
  // for writing: the source may yet run on. Throws Error::kNoRoom if this host would always refuse
  // it.
  virtual void load_device_state(std::string_view state) = 0;
};

}  // namespace gangway::guest
