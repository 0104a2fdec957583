#pragma once

#include "base/units.h"
#include "proto/ledger.pb.h"

namespace gangway::rack {

// A leader's promise to its successor that few granted bytes are undelivered. The successor must
// leave room for those for some seconds: kLittle of the cap with this promise, and half without.
// The promise is in the ledger, and is withdrawn when senders are held up. It has no I/O.
// journal/failover.md has the measurements.
class HoldPromise {
 public:
  static constexpr double kLittle = 1.0 / 8;

  // `held` is the share of a second's bytes that may still cross.
  void review(double held, Time now) {
    if (held > kLittle / 2) calm_from_ = now + kCalm;
    const bool is_little = now >= calm_from_;
    if (is_little == wanted_.is_little()) return;
    wanted_.set_is_little(is_little);
    wanted_.set_sequence(wanted_.sequence() + 1);
  }

  const proto::HoldsRecord& wanted() const { return wanted_; }
  void note_stored(const proto::HoldsRecord& record) {
    stored_ = std::max(stored_, record.sequence());
  }
  bool is_stored() const { return stored_ == wanted_.sequence(); }
  // From before the ledger can have it, until the ledger is known to have its withdrawal.
  bool binds() const { return wanted_.is_little() || !is_stored(); }

 private:
  static constexpr Duration kCalm = 2s;

  proto::HoldsRecord wanted_;
  uint64_t stored_ = 0;
  Time calm_from_{};
};

}  // namespace gangway::rack
