#include "vault/vault_gc.h"

#include <algorithm>

#include "vault/image.h"

namespace gangway::vault {

Task<> VaultGc::collect(std::shared_ptr<Log> log, std::vector<proto::Image> images) {
  const std::pair name{log->gang(), log->id()};
  std::erase_if(images, [&](const proto::Image& image) {
    return image.gang() != log->gang() || image.log() != log->id();
  });
  if (images.empty()) {
    collected_.erase(name);
    co_return co_await vault_.remove(log);
  }
  Trimmed trimmed{.frames_put = log->frames_put()};
  for (const proto::Image& image : images) trimmed.manifests.insert(image.manifest());
  if (collected_[name] == trimmed) co_return;

  // If an image cannot be read, nobody can say what it needs, and all of its log is kept.
  collected_[name] = {.frames_put = trimmed.frames_put};
  std::optional<std::set<Extent>> needed = co_await frames_of(images);
  if (!needed) co_return;
  co_await log->keep_only(std::move(*needed));
  collected_[name] = std::move(trimmed);
}

bool VaultGc::has_uncollected_logs(const std::function<bool(const std::string&)>& except) const {
  return std::ranges::any_of(vault_.logs(), [&](const auto& log) {
    if (except && except(log->gang())) return false;
    const auto found = collected_.find({log->gang(), log->id()});
    return found == collected_.end() || found->second.frames_put != log->frames_put();
  });
}

Task<std::optional<std::set<Extent>>> VaultGc::frames_of(const std::vector<proto::Image>& images) {
  std::set<Extent> frames;
  try {
    for (const proto::Image& image : images) {
      const Image opened = co_await Image::open(image, Image::frames_of(vault_.find(image)));
      frames.insert(opened.frames().begin(), opened.frames().end());
    }
  } catch (const Error&) {
    co_return std::nullopt;
  }
  co_return frames;
}

}  // namespace gangway::vault
