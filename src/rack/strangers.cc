#include "rack/strangers.h"

#include <algorithm>

namespace gangway::rack {
namespace {

// Shares of the uplink. Together they leave at least a quarter to the others.
constexpr double kHeldShare = 0.25;     // of one second
constexpr double kGrantedShare = 0.35;  // while another rack wants the uplink too
constexpr double kChargedShare = 0.15;
constexpr Duration kChargedAhead = 1s;
// For each byte that is granted. One that is overdue is charged in advance, and again if it is then
// retransmitted. What comes back is acknowledgements and pulls.
constexpr std::array<double, 2> kCreditPerByte = {2, 0.5};  // by Way

Duration time_for(uint64_t bytes, double rate) { return from_seconds(bytes / std::max(rate, 1.0)); }

}  // namespace

void Strangers::note_grant(const std::string& rack, uint64_t bytes, uint64_t fee, double rate,
                           Time now) {
  racks_[rack].held += bytes;
  for (const Way way : {kSent, kReturned}) {
    double& credit = racks_[rack].credit[way];
    credit = std::min(credit + kCreditPerByte[way] * bytes + fee, rate);
  }
  racks_[rack].granted_until = now + time_for(bytes, kGrantedShare * rate);
}

void Strangers::note_write_off(const std::string& rack, uint64_t bytes, Time end, Time now) {
  Rack& own = racks_[rack];
  own.written_off = bytes + (now < own.written_off_until ? own.written_off : 0);
  own.written_off_until = end;
}

uint64_t Strangers::believe(const std::string& rack, Way way, uint64_t bytes, double rate,
                            Time now) {
  double& credit = racks_[rack].credit[way];
  const uint64_t covered = contains(rack) ? 0 : std::min<double>(bytes, credit);
  credit -= covered;
  bytes -= covered;
  Time& until = racks_[rack].charged_until;
  until = std::max(until, now);
  const double room = to_seconds(now + 2 * kChargedAhead - until) * kChargedShare * rate;
  bytes = std::min<double>(bytes, std::max(room, 0.0));
  until += time_for(bytes, kChargedShare * rate);
  return covered + bytes;
}

Time Strangers::next_turn(const std::string& rack, double rate, Time now) {
  const Rack& own = racks_[rack];
  if (own.held > 0 && own.held >= kHeldShare * rate) return Time::max();
  if (now < own.written_off_until && own.held + own.written_off >= kHeldShare * rate)
    return own.written_off_until;
  const bool is_wanted = std::ranges::any_of(racks_, [&](const auto& other) {
    return other.first != rack && now < other.second.asked_until;
  });
  return std::max(is_wanted ? own.granted_until : now, own.charged_until - kChargedAhead);
}

}  // namespace gangway::rack
