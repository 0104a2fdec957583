#pragma once

#include "move/clerk.h"
#include "move/guest_pages.h"
#include "transfer/page_receiver.h"

namespace gangway::move {

// The destination's end of one move. Loop only.
class Receiver : public std::enable_shared_from_this<Receiver> {
 public:
  // `copy` was started empty, and its instance id is the move's.
  Receiver(Clerk& clerk, std::shared_ptr<dedup::Supply> supply, std::shared_ptr<guest::Copy> copy,
           net::ConnectionPtr source);
  static void route(net::Router& router);

  // Takes the source's calls from now on. `blank` is BeginMove's: no memory is provided for those.
  void begin(std::string blank);
  // With kRun the guest is running here. With kEnd it is the caller's to destroy. It does not
  // return while the outcome is unknown.
  Task<Verdict> run();
  void cancel(std::string reason);

 private:
  struct PauseState {
    std::atomic<bool> called_off = false;
    bool swept = false;
  };

  Task<proto::Accepted> accept(const proto::Offer& offer);
  Task<> prepare();
  Task<proto::Rehearsed> rehearse();
  Task<> sweep();
  void call_off();
  Task<> seal(const proto::Seal& seal, Buffer packed_state);
  Task<> verify(const proto::Seal& seal, const std::string& device_state);
  Task<> repair(PageNumber page);

  Clerk& clerk_;
  const std::shared_ptr<guest::Copy> copy_;
  const net::ConnectionPtr source_;
  GuestSink sink_;
  transfer::PageReceiver pages_;
  vault::ImageDraft& image_ = pages_.image();
  Handover handover_;
  Signal changed_;

  Group setting_up_;
  bool rehearsing_ = false;
  std::shared_ptr<PauseState> pause_;  // it stays once sealing has begun
  bool sealing_ = false;
  bool settled_ = false;
};

}  // namespace gangway::move
