#pragma once

#include "ledger/client/fenced_client.h"
#include "move/guest_pages.h"
#include "move/read_turn.h"
#include "move/verification.h"
#include "transfer/page_receiver.h"

namespace gangway::move {

// The destination's end of one move. Loop only.
class DestinationMove : public std::enable_shared_from_this<DestinationMove> {
 public:
  // `local_guest` was started empty, and its instance id is the move's. `directory` is the
  // instance's.
  DestinationMove(ledger::FencedLedgerClient& ledger, std::shared_ptr<dedup::DedupSession> session,
                  std::shared_ptr<guest::LocalGuest> local_guest, net::ConnectionPtr source,
                  const proto::OpenedMove& move, Path directory, ReadTurn& read_turn);
  static void route(net::Router& router);

  // Takes the source's calls from now on. `zero_chunks` is BeginMove's: no memory is provided for
  // those.
  proto::MoveBegun begin(std::string zero_chunks);
  // With kRun the guest is running here. With kEnd it is the caller's to destroy. It does not
  // return while the outcome is unknown.
  Task<ledger::RunDecision> run();
  // Once run() has returned kRun. Returns false if the image is left for the repair of images.
  Task<bool> commit();
  void cancel(std::string reason);

 private:
  enum class Phase {
    kPrecopy,
    kChecking,  // the source's guest is paused, and the memory here is being read
    kChecked,
    kCancelling,  // the guest runs on, but that reading has yet to stop
    kFinalizing,  // the root has arrived
  };

  Task<proto::Accepted> accept(const proto::Offer& offer);
  Task<proto::Prepared> prepare(const proto::Prepare& request);
  Task<> check_ahead();
  proto::ReadTurnTaken take_read_turn();
  Task<proto::Verification> check_in_pause();
  proto::SwitchoverCancelled cancel_switchover();
  Task<proto::Finalized> finalize(const proto::Finalize& final_message, Buffer packed_state);
  Task<proto::Image> finish_image(std::string device_state);
  Task<> verify(const proto::Finalize& final_message, const std::string& device_state);
  Task<> give_back();
  Task<> repair(PageNumber page);

  ledger::FencedLedgerClient& ledger_;
  const std::shared_ptr<guest::LocalGuest> guest_;
  const net::ConnectionPtr source_;
  const Path directory_;
  ReadTurn& read_turn_;
  guest::MemoryVerifier verifier_;
  GuestSink sink_;
  transfer::PageReceiver pages_;
  replication::ImageBuilder& image_ = pages_.image();
  ledger::Handover handover_;
  CondVar changed_;

  TaskGroup populating_;  // the guest's memory
  Phase phase_ = Phase::kPrecopy;
  ReadTurn::Held turn_;
  Time check_began_, check_ended_;  // in the latest pause
  bool preparing_ = false;
  bool decided_ = false;
};

}  // namespace gangway::move
