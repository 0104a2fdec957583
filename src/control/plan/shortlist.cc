#include "control/plan/shortlist.h"

#include <bit>

#include "page/digest.h"

namespace gangway::control {
namespace {

constexpr size_t kLeastRacks = 40;
constexpr uint64_t kSpareRoom = 3;  // times the memory that leaves
constexpr size_t kGrowth = 3;

}  // namespace

bool Shortlist::has(const proto::DrainRecord& drain, const std::string& rack) {
  if (only) return only->contains(rack);
  if (!std::exchange(has_chosen_, true)) choose(drain);
  return !left_out_.contains(rack) && (drain.to().empty() || gangway::has(drain.to(), rack));
}

void Shortlist::choose(const proto::DrainRecord& drain) {
  const Records& records = cluster_.records;
  if (records.racks().size() <= kLeastRacks || !drain.to().empty()) return;
  // A rack that the drain has entered, as under an earlier coordinator, has pages that others need.
  Names given(drain.prefer().begin(), drain.prefer().end());
  for (const std::string& move : records.moves_of(drain.gang().id()))
    given.insert(records.rack_of(cluster_.ledger.moves.find(move)->destination()));
  given.insert(drain.staging().entered().begin(), drain.staging().entered().end());
  for (const auto& route : drain.routes())
    given.insert({route.destination(), records.rack_of(route.destination())});

  std::map<std::string, uint64_t> room;
  for (const auto& [rack, hosts] : records.racks()) {
    if (given.contains(rack)) continue;
    reserve_.push_back(rack);
    for (const std::string& host : hosts) {
      if (cluster_.takes_guests(host) && !records.covers(drain, host))
        room[rack] += cluster_.free_memory(host);
    }
  }
  const std::string places = fmt::to_string(fmt::join(drain.places(), " "));
  std::ranges::sort(reserve_, {}, [&](const std::string& rack) {
    return std::pair(std::bit_width(room[rack]), page::hash_text(places + rack));
  });
  left_out_ = {reserve_.begin(), reserve_.end()};

  uint64_t wanted = 0;
  for (const std::string& guest : records.guests_in(drain))
    wanted += kSpareRoom * records.guest(guest)->definition().memory_bytes();
  for (uint64_t found = 0; !reserve_.empty() && (taken_ < kLeastRacks || found < wanted);
       take_next())
    found += room[reserve_.back()];
}

void Shortlist::take_next() {
  left_out_.erase(reserve_.back());
  reserve_.pop_back();
  ++taken_;
}

bool Shortlist::widen() {
  if (reserve_.empty()) return false;
  for (const size_t wanted = kGrowth * taken_; !reserve_.empty() && taken_ < wanted;) take_next();
  return true;
}

}  // namespace gangway::control
