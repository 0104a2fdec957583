#include "dedup/staged_guest.h"

namespace gangway::dedup {

constexpr size_t kPagesInNote = 32768;  // 256 KiB of fingerprints

StagedGuest::StagedGuest(proto::StagedOwner owner, size_t pages)
    : owner_(std::move(owner)),
      layout_(std::make_shared<Layout>(pages)),
      parts_of_layout_(pages / kPagesInNote + 1),
      notes_(parts_of_layout_) {}

StagedGuest::Note& StagedGuest::note(size_t part) {
  notes_.resize(std::max(notes_.size(), part + 1));
  return notes_[part];
}

size_t StagedGuest::next_listed(size_t page) const {
  const auto part = listed_parts_.lower_bound(page / kPagesInNote);
  return part == listed_parts_.end() ? layout_->size() : std::max(page, *part * kPagesInNote);
}

uint64_t StagedGuest::memory_bytes() const {
  const size_t listed = std::min(listed_parts_.size() * kPagesInNote, layout_->size());
  return (listed + outdated_.size()) * sizeof(page::Fingerprint) + notes_.size() * sizeof(Note);
}

page::Fingerprint StagedGuest::stored_as(PageNumber page) const {
  const auto other = collided_.find(page);
  return other != collided_.end() ? other->second : (*layout_)[page];
}

void StagedGuest::set(PageNumber page, page::Fingerprint fingerprint, page::Fingerprint stored) {
  const page::Fingerprint earlier = stored_as(page);
  if (earlier == stored) return;
  (*layout_)[page] = fingerprint;
  listed_parts_.insert(page / kPagesInNote);
  collided_.erase(page);
  if (stored != fingerprint) collided_[page] = stored;
  notes_[page / kPagesInNote].has_changed = true;
  if (earlier == 0) return;
  note(parts_of_layout_ + outdated_.size() / kPagesInNote).has_changed = true;
  outdated_.push_back(earlier);
}

proto::StagedNote StagedGuest::write_note(size_t part) const {
  proto::StagedNote note;
  *note.mutable_owner() = owner_;
  note.set_pages(layout_->size());
  note.set_part(part);
  note.set_version(notes_[part].version + 1);
  if (part >= parts_of_layout_) {
    const size_t first = (part - parts_of_layout_) * kPagesInNote;
    const size_t end = std::min(first + kPagesInNote, outdated_.size());
    for (size_t i = first; i < end; ++i) note.add_fingerprints(outdated_[i]);
    return note;
  }
  const size_t first = part * kPagesInNote;
  const size_t end = std::min(first + kPagesInNote, layout_->size());
  note.mutable_fingerprints()->Assign(layout_->span().begin() + first,
                                      layout_->span().begin() + end);
  note.mutable_collided()->insert(collided_.lower_bound(first), collided_.lower_bound(end));
  return note;
}

void StagedGuest::read_note(const proto::StagedNote& note) {
  if (note.part() >= parts_of_layout_) {
    const size_t first = (note.part() - parts_of_layout_) * kPagesInNote;
    outdated_.resize(std::max(outdated_.size(), first + note.fingerprints_size()));
    std::copy(note.fingerprints().begin(), note.fingerprints().end(), outdated_.begin() + first);
    return;
  }
  const size_t first = note.part() * kPagesInNote;
  const size_t count = std::min<size_t>(note.fingerprints_size(), layout_->size() - first);
  if (count > 0) std::copy_n(note.fingerprints().begin(), count, &(*layout_)[first]);
  listed_parts_.insert(note.part());
  collided_.erase(collided_.lower_bound(first), collided_.lower_bound(first + count));
  collided_.insert(note.collided().begin(), note.collided().end());
}

}  // namespace gangway::dedup
