#include "transfer/send_window.h"

#include <algorithm>

#include "transfer/wire.h"

namespace gangway::transfer {
namespace {

// These two are in time of the uplink at the cap. journal/transfer.md has the measurements.
constexpr Duration kOfferLength = 10ms;      // if its pages cost what the last ones did
constexpr Duration kMaxOfferLength = 200ms;  // if nothing in it were shared or compressed

// It is longer than a grant takes to fetch on a crowded network, and much shorter than the head
// start that a paused guest has at the leader.
constexpr Duration kMaxQueueDelay = 40ms;

// Pages also queue unseen, in sockets, switches and the destination's pool, where they delay other
// guests' pauses. So a wide window narrows while its pulls take this long.
constexpr Duration kAmplePullTime = 150ms;
constexpr size_t kAmpleOffers = 8;  // they fill all lanes

// Between healthy hosts a whole offer takes up to 300 ms, with the uplink full.
constexpr Duration kMaxPullTime = 500ms;
constexpr Duration kLongestStall = 1700ms;  // three of TCP's timeouts in a row
constexpr double kCutAfterSlowPull = 0.75;
constexpr double kNarrowest = 1.0 / 16;  // in offers of the usual size

constexpr size_t kMinPagesInOffer = 32;
constexpr size_t kMinUrgentOffers = 8;  // a paused guest's last pages go in one round trip
constexpr double kStep = 0.5;           // offers, for each that is accepted
constexpr double kOffersAveraged = 8;

}  // namespace

// Where the destination has most pages already, short offers would be mostly headers and grants.
double SendWindow::pages_by_cap() const {
  return cap_bytes_per_second_ * std::min(to_seconds(kOfferLength) / bytes_per_page_,
                                          to_seconds(kMaxOfferLength) / kPageSize);
}

size_t SendWindow::pages_in_offer() const {
  const double share = std::min(1.0, offers_ / kMinOffers);
  const size_t most = std::min(kUsualPagesInOffer, most_pages_ / kMinOffers);
  return std::max<double>(share * std::min<double>(pages_by_cap(), most), kMinPagesInOffer);
}

size_t SendWindow::joined() const {
  const double width = std::min(offers_ * kUsualPagesInOffer, static_cast<double>(most_pages_));
  const double pages = std::min(pages_by_cap(), width / kMinOffers);
  return std::clamp<size_t>(pages, kUsualPagesInOffer, kMaxPagesInOffer) / kUsualPagesInOffer;
}

bool SendWindow::has_room(size_t open_offers, bool urgent) const {
  if (open_offers >= kMinOffers && (open_offers + 1) * pages_in_offer() > most_pages_) return false;
  return open_offers <
         std::max(static_cast<size_t>(offers_), urgent ? kMinUrgentOffers : kMinOffers);
}

void SendWindow::on_accepted(const Accepted& offer) {
  for (size_t i = 0; i < offer.joined; ++i) adjust(offer);
  if (offer.pages == 0) return;
  const double weight = std::min<double>(offer.joined, 1.0 * offer.pages / pages_in_offer());
  bytes_per_page_ +=
      (1.0 * offer.wire_bytes / offer.pages - bytes_per_page_) * weight / kOffersAveraged;
}

void SendWindow::adjust(const Accepted& offer) {
  // One stall makes all offers slow that were open in it. Only later ones show a slow host.
  const bool is_slow = offer.pull_time > kMaxPullTime;
  if (!is_slow) excused_ = std::max<size_t>(offer.open_offers, kMinOffers) - kMinOffers;
  if (is_slow && excused_ > 0 && offer.pull_time < kLongestStall) {
    --excused_;
    offers_ = std::max<double>(offers_ - kStep, kMinOffers);
  } else if (is_slow) {
    offers_ = std::max(offers_ * kCutAfterSlowPull, kNarrowest);
  } else if (offers_ < kMinOffers) {
    offers_ = std::min<double>(offers_ + kNarrowest, kMinOffers);
  } else if (offer.congested || offer.queue_delay > kMaxQueueDelay) {
    offers_ = std::max<double>(offers_ - kStep, kMinOffers);
  } else if (offer.pull_time > kAmplePullTime && offers_ >= kAmpleOffers) {
    offers_ = std::max<double>(offers_ - kStep, kAmpleOffers);
  } else if (!has_room(offer.open_offers + joined() - 1, /*urgent=*/false)) {
    offers_ = std::min<double>(offers_ + kStep, kMaxOffers);
  }
}

}  // namespace gangway::transfer
