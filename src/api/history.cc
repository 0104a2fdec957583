#include "api/history.h"

#include <algorithm>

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

void History::record(const Drain& drain) {
  auto entry = std::ranges::find(entries_, drain.id(), &Entry::drain);
  if (entry == entries_.end()) {
    if (entries_.size() == kMaxDrains) entries_.pop_front();
    entry = entries_.insert(entries_.end(), {drain.id()});
  }
  if (entry->kind != drain.kind()) *entry = {.drain = drain.id(), .kind = drain.kind()};
  if (drain.elapsed_seconds() < entry->last_seconds + entry->step_seconds) return;
  entry->last_seconds = drain.elapsed_seconds();

  for (const Uplink& uplink : drain.uplinks()) {
    UplinkHistory::Series& series = series_for(entry->history, uplink.rack());
    if (series.seconds_size() == kMaxPoints) {
      entry->step_seconds = 2 * (drain.elapsed_seconds() - series.seconds(0)) / kMaxPoints;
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
  const auto entry = std::ranges::find(entries_, drain, &Entry::drain);
  return entry != entries_.end() ? entry->history : UplinkHistory();
}

}  // namespace gangway::api
