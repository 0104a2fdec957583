#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/async.h"
#include "dedup/verified_pages.h"

namespace gangway::dedup {

// Tracks the pages that some transfer on this host is getting, so that no page is requested twice.
// Loop only.
//
// Waits can never form a circle. A transfer of this host may wait for a page in any stage, but only
// while it holds none itself. A neighbour waits only in the first three stages. A pull may need
// bases from a neighbour, but never waits for them. It waits for a rival's pull (see Bypass) only
// if that began earlier.
class InFlightPages {
 public:
  // In kAskingRival the claim has been won.
  enum class Stage : uint8_t { kNone, kClaiming, kAskingRival, kPulling, kCopying };
  class Reservation;

  // Returns once each of the pages has left that stage, or is not in flight.
  Task<> wait_until_past(Stage stage, std::span<const page::Fingerprint> fingerprints);

  void prefetch(page::Fingerprint fingerprint) const { pages_.prefetch(fingerprint); }
  bool is_being_pulled(page::Fingerprint fingerprint) const;
  std::vector<page::Fingerprint> being_pulled() const;  // with those in kAskingRival

 private:
  struct Holder : std::enable_shared_from_this<Holder> {
    std::vector<Stage> stages;
    CondVar changed;
  };
  struct Entry {
    Holder* holder;
    uint32_t index;
    Stage stage() const { return holder->stages[index]; }
  };

  absl::flat_hash_map<page::Fingerprint, Entry> pages_;
};

// One offer's pages in flight, by their indexes in its fingerprints. It releases the rest when it
// ends.
class InFlightPages::Reservation {
 public:
  Reservation(InFlightPages& all,
              std::span<const page::Fingerprint> fingerprints);  // both must outlive it
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { release_all(); }

  // Returns false if a page of that fingerprint is in flight already.
  bool try_add(uint32_t index, Stage stage);
  bool holds(uint32_t index) const { return holder_->stages[index] != Stage::kNone; }
  void set_stage(const IndexList& held, Stage stage);
  void release(const IndexList& which);  // those that it holds
  void release_all();

 private:
  void remove(uint32_t index);

  InFlightPages& all_;
  const std::span<const page::Fingerprint> fingerprints_;
  const std::shared_ptr<Holder> holder_ = std::make_shared<Holder>();
};

}  // namespace gangway::dedup
