#pragma once

#include "base/cpu_limiter.h"
#include "move/arriving_pages.h"
#include "move/device_state.h"
#include "move/host.h"
#include "move/local_disks.h"
#include "move/verification.h"

namespace gangway::move {

// Resumes an instance that a move has brought, after Vmm::finish_arrival(). Returns why not if it
// cannot run and never has. It blocks.
std::string first_resume(guest::Vmm& vmm);

// The destination's end of one move. Loop only.
class DestinationMove : public std::enable_shared_from_this<DestinationMove> {
 public:
  // `local_guest` was started empty, and its instance id is the move's. `directory` is the
  // instance's.
  DestinationMove(Host& host, std::shared_ptr<ArrivingPages> arriving,
                  std::shared_ptr<guest::LocalGuest> local_guest, const proto::OpenedMove& move,
                  Path directory);
  static void route(net::Router& router);

  // The steps, in order. agent/moves.h shows both ends. The first takes the source's calls from
  // then on. `zero_chunks` is BeginMove's: no memory is provided for those.
  proto::MoveBegun begin(std::string zero_chunks);
  Task<> await_root();  // until the memory here is known to have it, or the move has failed
  // With kRun the guest is running here, and the other steps follow. With kEnd it is the caller's
  // to destroy. It does not return while the outcome is unknown.
  Task<ledger::RunDecision> take_over();
  // These two are only for an emulated guest. A domain has no image.
  Task<> sync_image();
  Task<bool> report_synced();  // false if the image is left for the repair of images

  void cancel(std::string reason);

  std::shared_ptr<ArrivingDisks> disks;  // optional

 private:
  enum class Step { kReceiving, kDeciding, kDecided, kSynced, kReported };
  // How far the source has come. Its calls are refused out of this order.
  enum class Phase {
    kPrecopy,
    kChecking,  // the source's guest is paused, and the memory here is being read
    kChecked,
    kCancelling,  // the guest runs on, but that reading has yet to stop
    kFinalizing,  // the root has arrived
  };

  void report_received();
  Task<ledger::RunDecision> start_guest();

  Task<proto::Accepted> accept(const proto::Offer& offer);
  Task<proto::Prepared> prepare(const proto::Prepare& request);
  Task<> check_behind_the_pages();
  Task<> stop_checking_behind();
  Task<> check_ahead();
  Task<proto::ReadTurnTaken> take_read_turn(const proto::TakeReadTurn&);
  Task<proto::Verification> check_in_pause(const proto::Pausing&);
  Task<proto::SwitchoverCancelled> cancel_switchover(const proto::CancelSwitchover&);
  Task<proto::Done> note_latched(const proto::Latched&);
  Task<proto::Finalized> finalize(const proto::Finalize& final_message, Buffer packed_state);
  Task<proto::Image> finish_image(const std::string& device_state);
  Task<> verify(const proto::Finalize& final_message, const std::string& device_state);

  Host& host_;
  ledger::FencedLedgerClient& ledger_ = host_.ledger;
  const std::shared_ptr<guest::LocalGuest> guest_;
  const std::shared_ptr<ArrivingPages> arriving_;
  const net::ConnectionPtr& source_ = arriving_->source();
  const GuestSink& sink_ = arriving_->sink();
  transfer::PageReceiver& pages_ = arriving_->receiver();
  const Path directory_;
  const bool has_image_ = !guest_->definition().has_libvirt();
  guest::MemoryVerifier verifier_;
  ledger::Handover handover_;
  ArrivingState state_{guest::max_device_state_bytes(guest_->bytes())};
  CondVar changed_;

  TaskGroup populating_;  // the guest's memory
  TaskGroup checking_behind_;
  bool checks_behind_ = false;
  Step step_ = Step::kReceiving;
  Phase phase_ = Phase::kPrecopy;
  FullReads::Turn turn_;
  std::optional<CpuLimiter::Lifted> cpu_lifted_;  // in a pause
  Time check_began_, check_ended_;                // in the latest pause
  Time root_sent_, started_;
  Duration store_wait_{};
  bool preparing_ = false;
  bool is_source_latched_ = false;
  std::vector<std::string> synced_hosts_;
};

}  // namespace gangway::move
