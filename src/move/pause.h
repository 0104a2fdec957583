#pragma once

#include "guest/copy.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// The source's work in one pause, up to the point where it can send its root. Until then nothing
// binds it, and it may let the guest run on. Loop only.
class Pause {
 public:
  Pause(guest::Copy& copy, transfer::PageSender& offers, net::Connection& destination)
      : copy_(copy), offers_(offers), destination_(destination) {}

  // Pauses the guest, saves its device state, sends its last pages and has both ends swept. If that
  // is not over by the deadline it returns false, and the caller must wait for wind_down().
  Task<bool> catch_up(Time deadline);
  Task<> wind_down() { return work_.join(); }
  bool pages_were_late() const { return pages_were_late_; }

  Task<net::WithPayload<proto::Seal>> make_seal();  // once catch_up() has returned true

 private:
  Task<> send_last_pages();
  Task<> send_due_pages();
  void note(std::string_view what) const;

  guest::Copy& copy_;
  transfer::PageSender& offers_;
  net::Connection& destination_;
  Time began_;
  Group work_;
  std::optional<Error> failure_;
  bool pages_were_late_ = true;
  bool done_ = false;
  Signal ended_;
  std::atomic<bool> called_off_ = false;
  std::string device_state_;
  Buffer packed_state_;
};

}  // namespace gangway::move
