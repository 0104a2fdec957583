#pragma once

#include <condition_variable>
#include <future>

#include "libvirt/migration/parking.h"

namespace gangway::libvirt {

// Runs Perform into a socket of this daemon, and keeps the device state from the stream.
//
// QEMU cannot be told to skip the guest's RAM, and stops the guest once it has sent nearly all of
// it. But it waits while nobody reads. So this chooses the time of the pause by when it reads.
// If it must wait for longer than a moment while the guest runs, it is parked.
// Where both ends have `switchover-ack`, QEMU waits for a leave that never comes, and the guest
// stops only when this suspends it. Otherwise it may stop while a slow round is being sent.
//
// A paused QEMU still serves its channels, and so changes both memory and devices, before it saves
// them and after. But it has its main lock from the stream's last section of RAM until it has
// written the last byte. So this stops reading in between, for as long as the memory is being sent.
// The memory and the device state are then of one moment.
//
// Its calls are made in the order below, one at a time; the last five may overlap the others. They
// block for a bounded time, and throw Error.
class StateSaver {
 public:
  // Starts Perform. The socket is made in `directory`.
  StateSaver(std::shared_ptr<SourceJob> job, const Path& directory, uint64_t memory_bytes,
             const std::string& prepared_cookie);
  ~StateSaver() { interrupt(); }

  // Reads most of QEMU's first round. The guest runs on for as long as nothing more is read.
  // Returns false if QEMU has stopped the guest all the same.
  // It leaves the socket less room than the device state needs, so that QEMU must wait inside that.
  bool read_ahead(const guest::Process& qemu, bool state_is_small);
  // In place of that, if the guest may stop at any moment from now on.
  void skip_reading_ahead(const guest::Process& qemu, bool state_is_small);
  // Reads on, in the background. Once QEMU has caught up with the guest's writes, this has the
  // guest stopped, and returns when. At the deadline it returns nothing, and is called again.
  std::optional<Time> catch_up(Time deadline);
  void wait_until_stopped();  // once that has returned a time: until QEMU is held with its lock

  struct State {
    std::string cookie;
    std::string run_state;  // as StreamFilter's
    bool was_held = false;  // or else QEMU had written all of its stream before finish()
  };
  State finish();  // lets QEMU go on, and waits until Perform has returned

  void release_qemu();  // only the first of those
  // After finish(): StreamFilter::result(), with these blocks in place of what QEMU sent of them.
  std::string stream_with(const SmallBlocks& blocks, std::vector<size_t>& page_offsets);

  // Makes Perform fail, unless it has all but returned, and makes the calls above throw.
  void interrupt();
  // Waits for Perform. If it has succeeded, the job is still there.
  bool has_performed() const;
  bool is_performing_after(Duration wait) const {
    return performed_.wait_for(wait) != std::future_status::ready;
  }
  bool waits_for_our_stop() const { return waits_for_our_stop_; }
  // Whether it has interrupted the stream, because QEMU could not be parked.
  bool could_not_wait() const { return could_not_wait_; }
  // From when the guest has stood still, if the stream has shown that. It does not block.
  std::optional<Time> stopped_since();

 private:
  using Stage = StreamFilter::Stage;
  struct Progress {
    bool has_caught_up = false;
    bool has_stopped = false;
    bool has_ended = false;
    Time last_running = now();  // when the stream last showed that the guest ran
  };

  void read_first_round();
  void park_unless_needed();
  void read_to_end();
  void let_qemu_rest();
  void hold_qemu();
  void publish_progress(bool has_ended);
  Error explain(const Error& error);

  const std::shared_ptr<SourceJob> job_;
  const std::shared_ptr<StreamSocket> socket_;
  const std::shared_future<std::string> performed_;
  const bool waits_for_our_stop_;
  StreamFilter filter_;  // only the thread that reads uses it, and the next two
  Parking parking_{*job_, *socket_, filter_, waits_for_our_stop_};
  bool was_held_ = false;
  std::atomic<bool> could_not_wait_ = false;

  mutable std::mutex mutex_;  // for the next five, and for setting suspending_
  std::condition_variable changed_;
  Progress progress_;
  bool is_catching_up_ = false;
  bool is_suspended_ = false;
  bool is_released_ = false;
  // These are last, since their destructors wait for their threads.
  std::shared_future<void> suspending_;
  std::shared_future<void> waiting_;
  std::shared_future<void> reading_;
};

}  // namespace gangway::libvirt
