#include "api/history.h"

#include <algorithm>
#include <set>

namespace gangway::api {
namespace {

template <typename T>
void average_pairs(google::protobuf::RepeatedField<T>& values) {
  const int half = values.size() / 2;
  for (int i = 0; i < half; ++i) values[i] = (values[2 * i] + values[2 * i + 1]) / 2;
  values.Truncate(half);
}

UplinkHistory::Series& series_for(UplinkHistory& history, const std::string& rack) {
  for (UplinkHistory::Series& series : *history.mutable_uplinks()) {
    if (series.rack() == rack) return series;
  }
  UplinkHistory::Series& series = *history.add_uplinks();
  series.set_rack(rack);
  return series;
}

}  // namespace

void History::record(const DrainList& all) {
  std::set<std::string> open;
  for (const Drain& drain : all.drains()) {
    if (drain.state() == proto::DrainRecord::FINISHED) continue;
    open.insert(drain.id());
    add_point(drain);
  }
  // A store that is restored from a backup may have a finished drain open again.
  std::erase_if(finished_, [&](const std::string& id) { return open.contains(id); });
  for (const auto& [id, entry] : entries_) {
    if (!open.contains(id) && std::ranges::count(finished_, id) == 0) finished_.push_back(id);
  }
  for (; finished_.size() > kFinishedDrainsKept; finished_.pop_front())
    entries_.erase(finished_.front());
}

void History::add_point(const Drain& drain) {
  Entry& entry = entries_[drain.id()];
  if (entry.kind != drain.kind()) entry = {.kind = drain.kind()};
  if (drain.elapsed_seconds() < entry.last_seconds + entry.step_seconds) return;
  entry.last_seconds = drain.elapsed_seconds();

  for (const Uplink& uplink : drain.uplinks()) {
    UplinkHistory::Series& series = series_for(entry.history, uplink.rack());
    if (series.seconds_size() == kMaxPoints) {
      entry.step_seconds = 2 * (drain.elapsed_seconds() - series.seconds(0)) / kMaxPoints;
      average_pairs(*series.mutable_seconds());
      average_pairs(*series.mutable_out_bits_per_second());
      average_pairs(*series.mutable_in_bits_per_second());
      average_pairs(*series.mutable_cap_bits_per_second());
      average_pairs(*series.mutable_share_of_cap());
    }
    series.add_seconds(drain.elapsed_seconds());
    series.add_out_bits_per_second(uplink.out_bits_per_second());
    series.add_in_bits_per_second(uplink.in_bits_per_second());
    series.add_cap_bits_per_second(uplink.cap_bits_per_second());
    series.add_share_of_cap(uplink.share_of_cap());
  }
}

UplinkHistory History::of(const std::string& drain) const {
  const auto entry = entries_.find(drain);
  return entry != entries_.end() ? entry->second.history : UplinkHistory();
}

}  // namespace gangway::api
