#include "sim/fakes/cache_holder.h"

#include <sys/mman.h>
#include <unistd.h>

namespace gangway::sim {
namespace {

using dedup::CacheFiles;

auto& held = *new std::map<const Machine*, std::map<std::string, CacheFiles>>;  // by gang

class Holder : public dedup::CacheHolder {
 public:
  explicit Holder(const Machine& machine) : held_(held[&machine]) {
    for (const auto& [gang, files] : held_) left_.insert(gang);
  }

  std::set<std::string> left() const override { return left_; }
  Task<CacheFiles> open(std::string gang) override {
    const auto new_file = [] { return std::make_shared<File>(::memfd_create("cache", 0)); };
    if (left_.erase(gang) == 0) co_return CacheFiles{new_file(), new_file()};
    note("a page cache was taken over");
    co_return held_.at(gang);
  }
  void hold(const std::string& gang, const CacheFiles& files) override { held_[gang] = files; }
  void drop(const std::string& gang) override {
    held_.erase(gang);
    left_.erase(gang);
  }

 private:
  std::map<std::string, CacheFiles>& held_;
  std::set<std::string> left_;
};

}  // namespace

std::unique_ptr<dedup::CacheHolder> open_cache_holder(Machine& machine) {
  return std::make_unique<Holder>(machine);
}

bool holds_a_cache(const Machine& machine) { return !held[&machine].empty(); }

void drop_held_caches(const Machine& machine) { held[&machine].clear(); }

void tear_held_caches(const Machine& machine) {
  for (const auto& [gang, files] : held[&machine]) {
    for (int i = 0; i < 20; ++i) files.pages->write_at(world().below(kMiB), as_bytes("torn"));
    GANGWAY_CHECK(::ftruncate(files.labels->descriptor(),
                              files.labels->size() - 1 - world().below(100)) == 0);
  }
}

}  // namespace gangway::sim
