#include "replay.h"

#include <algorithm>

#include "script.h"

namespace lab {

Replay::Replay(const Spec& spec, uint64_t writes)
    : layout_(spec), texture_(Texture::with_ratio(spec.compress)), last_patch_(spec.pages, kNone) {
  const std::function<void(const Edit&)> note = [this](const Edit& edit) {
    uint32_t& last = last_patch_[edit.page];
    if (edit.kind == Edit::kReplace) {
      layout_[edit.page] = edit.origin;
      last = kNone;
    } else if (edit.kind == Edit::kFlipBack) {
      last = patches_[last].previous;  // nothing comes between a flip and its undoing
    } else {
      if (patches_.size() == kNone) throw std::runtime_error("too many writes to replay");
      patches_.push_back({edit.origin.key, last, edit.kind == Edit::kFlip});
      last = patches_.size() - 1;
    }
  };
  Script script(spec);
  const std::function<void(const DirectRead&)> note_read = [&](const DirectRead& read) {
    for (uint32_t i = 0; i < script.pages_in_run(read.run); ++i) {
      note({Edit::kReplace, false, read.first_page + i, script.page_of_run(read.run, i)});
    }
  };
  while (script.position().writes < writes) script.advance(note, note_read);
}

void Replay::fill(uint32_t page, Page into) const {
  layout_.fill(page, into);
  std::vector<const Patch*> chain;
  for (uint32_t i = last_patch_[page]; i != kNone; i = patches_[i].previous) {
    chain.push_back(&patches_[i]);
  }
  std::ranges::reverse(chain);
  for (const Patch* patch : chain) {
    Edit{patch->is_flip ? Edit::kFlip : Edit::kPatch, false, page, {patch->key, texture_}}.apply(
        into);
  }
}

}  // namespace lab
