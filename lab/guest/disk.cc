#include "disk.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

namespace lab {
namespace {

using Json = nlohmann::json;

constexpr uint64_t kClusterSize = kClusterBlocks * kPageSize;
constexpr uint64_t kLongestRun = 64;  // clusters, as in a pool
constexpr double kHotWrites = 0.9;

Spec::Pool parse_content(const Json& json) {
  return {json.at("name"), json.at("size").get<uint64_t>() / kPageSize, json.value("skew", 1.0),
          json.at("compress"), json.value("share", 0.0)};
}

Spec::Pool named_as_base(Spec::Pool spec) {
  spec.name = "base " + spec.name;  // so that it has nothing in common with a pool of that name
  return spec;
}

}  // namespace

DiskSpec parse_disk_spec(std::string_view text) {
  const Json json = Json::parse(text);
  DiskSpec spec{.seed = json.at("seed"),
                .name = json.at("name"),
                .clusters = json.at("size").get<uint64_t>() / kClusterSize,
                .used_clusters = json.at("uses").get<uint64_t>() / kClusterSize,
                .compress = json.at("compress"),
                .dirty = json.at("dirty"),
                .hot = json.at("hot"),
                .label = json.dump()};
  if (json.contains("base")) spec.base = parse_content(json["base"]);
  for (const Json& pool : json.at("pools")) spec.pools.push_back(parse_content(pool));
  if (spec.clusters < 2) throw std::runtime_error(spec.name + " has no room beside its label");
  if (spec.label.size() >= kPageSize) throw std::runtime_error(spec.name + " has too many pools");
  return spec;
}

DiskSpec read_disk_spec(const std::string& path) {
  const MappedFile file(path);
  return parse_disk_spec({reinterpret_cast<const char*>(file.bytes().data()), file.bytes().size()});
}

Base::Base(uint64_t seed, const Spec::Pool& spec)
    : content_(seed, named_as_base(spec)), blocks_(spec.pages) {}

void Base::fill(uint64_t block, Page into) const {
  const Origin origin = content_.page(block);
  origin.texture.fill_page(origin.key, into);
}

Disk::Disk(DiskSpec spec, uint64_t writes)
    : spec_(std::move(spec)),
      seed_(derive(derive(spec_.seed, "disk"), spec_.name)),
      write_seed_(derive(seed_, "writes")),
      texture_(Texture::with_ratio(spec_.compress)) {
  if (spec_.base) base_.emplace(spec_.seed, *spec_.base);
  lay_out();
  while (writes_ < writes) advance();
}

void Disk::lay_out() {
  struct Run {
    Pool::Run clusters;
    const Pool* pool;
  };
  Random random(seed_);
  const uint64_t room = spec_.clusters - 1;  // the first cluster has the label
  const uint64_t used = std::min(spec_.used_clusters, room);
  uint64_t left = used;
  std::vector<Run> runs;
  for (Spec::Pool entry : spec_.pools) {
    entry.pages = std::max<uint64_t>(1, entry.pages / kClusterBlocks);  // so take() cuts clusters
    const Pool& pool = *pools_.emplace_back(std::make_unique<Pool>(spec_.seed, entry));
    const uint64_t count = std::min<uint64_t>(left, std::llround(entry.share * used));
    for (const Pool::Run& run : pool.take(count, random)) runs.push_back({run, &pool});
    left -= count;
  }
  for (; left > 0; left -= runs.back().clusters.count) {
    runs.push_back({{0, std::min(left, 1 + random.below(kLongestRun))}, nullptr});
  }
  for (size_t i = runs.size(); i > 1; --i) std::swap(runs[i - 1], runs[random.below(i)]);

  std::vector<uint64_t> free_before(runs.size());
  for (uint64_t& clusters : free_before) clusters = random.below(room - used + 1);
  std::ranges::sort(free_before);
  for (size_t i = 0; i < runs.size(); ++i) {
    for (uint64_t n = 0; n < runs[i].clusters.count; ++n) {
      used_.push_back({1 + free_before[i] + used_.size(),
                       (runs[i].clusters.first + n) * kClusterBlocks, runs[i].pool});
    }
  }
}

uint64_t Disk::first_block_of(uint64_t write) const {
  Random random(derive(write_seed_, write));
  const auto hot = static_cast<uint64_t>(std::llround(spec_.hot * used_.size()));
  const uint64_t cluster = hot > 0 && random.share() < kHotWrites
                               ? used_[random.below(hot) * used_.size() / hot].cluster
                               : 1 + random.below(spec_.clusters - 1);
  return cluster * kClusterBlocks + random.below(kClusterBlocks / kWriteBlocks) * kWriteBlocks;
}

void Disk::advance() {
  last_write_[first_block_of(writes_)] = writes_;
  ++writes_;
}

void Disk::fill(uint64_t block, Page into) const {
  const auto last = last_write_.find(block - block % kWriteBlocks);
  if (last == last_write_.end()) return fill_first(block, into);
  fill_written(last->second, block, into);
}

void Disk::fill_first(uint64_t block, Page into) const {
  const uint64_t cluster = block / kClusterBlocks;
  const auto used = std::ranges::lower_bound(used_, cluster, {}, &Used::cluster);
  if (used != used_.end() && used->cluster == cluster) {
    const Origin origin = used->pool != nullptr
                              ? used->pool->page(used->first_page + block % kClusterBlocks)
                              : Origin{derive(seed_, block), texture_};
    return origin.texture.fill_page(origin.key, into);
  }
  if (cluster > 0 && base_ && block < base_->blocks()) return base_->fill(block, into);
  std::ranges::fill(into, 0);
  if (block == 0) std::ranges::copy(spec_.label, into.begin());
}

// A written block begins with a stamp, from which write_in() learns what to compare it with.
void Disk::fill_written(uint64_t write, uint64_t block, Page into) const {
  const uint64_t stamp = (write * kWriteBlocks + block % kWriteBlocks) ^ write_seed_;
  texture_.fill(derive(write_seed_, ~stamp), into);
  std::memcpy(into.data(), &stamp, sizeof stamp);
}

std::optional<uint64_t> Disk::write_in(uint64_t block, Block bytes) const {
  uint64_t stamp = 0;
  std::memcpy(&stamp, bytes.data(), sizeof stamp);
  const uint64_t write = (stamp ^ write_seed_) / kWriteBlocks;
  if (first_block_of(write) != block - block % kWriteBlocks) return std::nullopt;
  std::array<uint8_t, kPageSize> expected;
  fill_written(write, block, expected);
  return std::ranges::equal(bytes, expected) ? std::optional(write) : std::nullopt;
}

bool Disk::may_hold(uint64_t block, Block bytes) const {
  std::array<uint8_t, kPageSize> expected;
  fill(block, expected);
  return std::ranges::equal(bytes, expected) || write_in(block, bytes) >= writes_;
}

std::vector<uint64_t> Disk::written_places() const {
  std::vector<uint64_t> places;
  places.reserve(last_write_.size());
  for (const auto& [block, write] : last_write_) places.push_back(block);
  std::ranges::sort(places);
  return places;
}

std::vector<uint64_t> Disk::own_blocks() const {
  std::vector<uint64_t> blocks;
  const auto add = [&](uint64_t first, uint64_t count) {
    for (uint64_t i = 0; i < count; ++i) blocks.push_back(first + i);
  };
  add(0, kClusterBlocks);
  for (const Used& used : used_) add(used.cluster * kClusterBlocks, kClusterBlocks);
  for (const auto& [block, write] : last_write_) add(block, kWriteBlocks);
  std::ranges::sort(blocks);
  blocks.erase(std::ranges::unique(blocks).begin(), blocks.end());
  return blocks;
}

}  // namespace lab
