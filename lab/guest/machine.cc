#include "machine.h"

#include <xxhash.h>

#include <atomic>
#include <cmath>
#include <filesystem>
#include <utility>

#include "digest.h"

namespace lab {
namespace {

constexpr uint32_t kSlicePages = 16384;  // what is worth a thread

// The device state: this, and then the pending reverts.
struct Saved {
  uint64_t guest;
  uint64_t writes;
  uint64_t echoes;
  uint64_t direct_reads;
  uint64_t sum;
  double cycle;
  double accrued;
};

Page page_of(std::span<uint8_t> memory, uint32_t page) {
  return memory.subspan(size_t{page} * kPageSize).first<kPageSize>();
}

uint64_t hash(uint32_t page, Page content) {
  return derive(XXH3_64bits(content.data(), content.size()), page);
}

uint64_t sum_over_pages(uint32_t pages, const std::function<uint64_t(uint32_t)>& term) {
  std::atomic<uint64_t> total = 0;
  in_parallel((pages + kSlicePages - 1) / kSlicePages, [&](size_t slice) {
    uint64_t sum = 0;
    const size_t end = std::min<size_t>(pages, (slice + 1) * kSlicePages);
    for (size_t page = slice * kSlicePages; page < end; ++page) sum += term(page);
    total += sum;
  });
  return total;
}

}  // namespace

Machine::Machine(const Spec& spec, std::span<uint8_t> memory)
    : spec_(spec), tracked_(memory), untracked_(memory), script_(spec) {
  if (memory.size() != size_t{spec.pages} * kPageSize) {
    throw std::runtime_error("the guest's definition and its spec differ in memory");
  }
  Random random(derive(derive(spec.seed, "clock"), spec.name));
  cycle_ = random.share() * spec.burst.every;
  accrued_ = random.share();
}

void Machine::boot() {
  const Layout layout(spec_);
  std::array<uint8_t, kPageSize> zeros{};
  sum_ = sum_over_pages(spec_.pages, [&](uint32_t page) {
    if (layout[page].kind == Origin::kZero) return hash(page, zeros);
    layout.fill(page, page_of(untracked_, page));
    return hash(page, page_of(untracked_, page));
  });
}

void Machine::write() {
  const auto apply = [this](const Edit& edit) {
    if (edit.page >= read_first_ && edit.page < read_first_ + read_pages_) finish_reads();
    const Page content = page_of(edit.untracked ? untracked_ : tracked_, edit.page);
    sum_ -= hash(edit.page, content);
    edit.apply(content);
    sum_ += hash(edit.page, content);
  };
  script_.advance(apply, [this](const DirectRead& read) { start_read(read); });
}

void Machine::prepare_reads() {
  if (reader_ || spec_.writes[static_cast<size_t>(WriteKind::kDirect)] == 0) return;
  const std::filesystem::path log = spec_.log;
  reader_.emplace(script_, log.has_parent_path() ? log.parent_path() : "/var/tmp");
  reader_->stage(script_.position().direct_reads);
}

void Machine::start_read(const DirectRead& read) {
  finish_reads();
  read_first_ = read.first_page;
  read_pages_ = script_.pages_in_run(read.run);
  for (uint32_t page = read_first_; page < read_first_ + read_pages_; ++page) {
    sum_ -= hash(page, page_of(tracked_, page));
  }
  reader_->start(read.run, tracked_.subspan(read_first_ * kPageSize, read_pages_ * kPageSize));
}

void Machine::finish_reads() {
  if (std::exchange(read_pages_, 0) == 0) return;
  uint32_t page = read_first_;
  for (const uint64_t content : reader_->finish()) sum_ += derive(content, page++);
}

Machine::Rate Machine::rate() const {
  const Spec::Burst& burst = spec_.burst;
  const double steps = script_.steps_for_each_write() / kPageSize;  // for each byte
  if (burst.lasts == 0) return {spec_.dirty * steps, INFINITY};
  if (cycle_ < burst.lasts) return {(spec_.dirty + burst.dirty) * steps, burst.lasts - cycle_};
  return {spec_.dirty * steps, burst.every - cycle_};
}

uint64_t Machine::pass(double seconds) {
  while (seconds > 0) {
    const Rate now = rate();
    const double step = std::min(seconds, now.seconds + 1e-9);  // just past the change
    accrued_ += step * now.writes_a_second;
    cycle_ = std::fmod(cycle_ + step, spec_.burst.every);
    seconds -= step;
  }
  const double due = std::floor(accrued_);
  accrued_ -= due;
  return static_cast<uint64_t>(due);
}

double Machine::seconds_to_next_write() const {
  const Rate now = rate();
  if (now.writes_a_second == 0) return now.seconds;
  return std::min(now.seconds, (1 - accrued_) / now.writes_a_second);
}

std::string Machine::save() const {
  const Script::Position& at = script_.position();
  const Saved saved{derive(spec_.seed, spec_.name),
                    at.writes,
                    at.echoes,
                    at.direct_reads,
                    sum_,
                    cycle_,
                    accrued_};
  std::string state(reinterpret_cast<const char*>(&saved), sizeof saved);
  for (const Script::Revert& revert : at.reverts) {
    state.append(reinterpret_cast<const char*>(&revert), sizeof revert);
  }
  return state;
}

void Machine::load(std::string_view state) {
  const auto take = [&state](auto& value) {
    if (state.size() < sizeof value) throw std::runtime_error("the device state is cut short");
    state.copy(reinterpret_cast<char*>(&value), sizeof value);
    state.remove_prefix(sizeof value);
  };
  Saved saved{};
  take(saved);
  if (saved.guest != derive(spec_.seed, spec_.name)) {
    throw std::runtime_error("the device state is another guest's");
  }
  Script::Position at{saved.writes, saved.echoes, saved.direct_reads};
  while (!state.empty()) {
    take(at.reverts.emplace_back());
    if (at.reverts.back().page >= spec_.pages) throw std::runtime_error("bad device state");
  }
  script_.seek(std::move(at));
  sum_ = saved.sum;
  cycle_ = saved.cycle;
  accrued_ = saved.accrued;
}

uint64_t Machine::sum_of_memory() const {
  return sum_over_pages(spec_.pages,
                        [&](uint32_t page) { return hash(page, page_of(untracked_, page)); });
}

std::string Machine::sha256() const { return Sha256().add(untracked_).hex(); }

}  // namespace lab
