#include "etcd/supervisor/history.h"

namespace gangway::etcd {

bool includes(const proto::HistoryRecord& history, Revision era_began,
              const proto::StoreMark& mark) {
  if (mark.store() != history.store()) return false;
  if (mark.revision() >= era_began) return mark.era() == history.era();
  for (auto era = history.past().rbegin(); era != history.past().rend(); ++era) {
    if (mark.revision() >= era->began()) return mark.era() == era->id();
  }
  return history.past_size() == kMaxPastEras;  // it is older than all that is remembered
}

bool descends_from(const proto::SeenHistory& later, const proto::SeenHistory& earlier) {
  if (!earlier.has_history()) return true;
  proto::StoreMark mark;
  mark.set_store(earlier.history().store());
  mark.set_era(earlier.history().era());
  mark.set_revision(earlier.revision());
  return earlier.revision() <= later.revision() &&
         includes(later.history(), later.era_began(), mark);
}

}  // namespace gangway::etcd
