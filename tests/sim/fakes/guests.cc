// Stands in for guest/vmm.cc.
#include "sim/fakes/guests.h"

#include <sys/mman.h>

#include <set>

#include "guest/vmm.h"
#include "page/digest.h"
#include "sim/fakes/store.h"
#include "support/plain_memory.h"

namespace gangway::sim {
namespace {

constexpr uint64_t kCommonPages = 150;

auto& processes = *new std::map<Path, GuestProcess*>;

// Equal ids give equal pages, which compress to about a quarter.
void fill(MutableBytes page, uint64_t id) {
  std::minstd_rand random(1 + id % (std::minstd_rand::modulus - 1));
  std::ranges::fill(page, 0);
  std::generate_n(page.begin(), 256 + id % 1536, [&] { return random() >> 8; });
}

// One of a few pages of machine code, relocated to an address of its own.
void fill_with_code(MutableBytes page) {
  fill(page, 1024 + world().below(kCommonPages / 4) * 7);
  for (size_t at = 0; at < 1024; at += 32) store_at(&page[at], uint16_t{0x8b48});
  for (size_t at = 8; at < 1024; at += 512) store_at(&page[at], world().random());
}

void fill_at_random(MutableBytes page) {
  if (world().one_in(6)) return fill_with_code(page);
  switch (world().below(5)) {
    case 0:
      return static_cast<void>(std::ranges::fill(page, 0));
    case 1:
    case 2:
      return fill(page, world().below(1 + world().below(kCommonPages)) * 1009);
    default:
      return fill(page, world().random());
  }
}

}  // namespace

struct GuestProcess {
  const std::string name;
  Machine& machine;
  const MutableBytes memory;
  const bool booted;
  std::string devices = booted ? fmt::format("booted {}", world().random()) : "";
  bool alive = true;
  bool running = false;
  bool has_run = false;
  bool saved = false;  // in this pause
  std::set<PageNumber> dirty;
  double slowing = 0;
  Time slowed_until;
  std::optional<std::pair<PageNumber, std::string>> to_revert;
  std::optional<PageNumber> reading;  // the page that a direct read in flight will fill
  uint64_t reads = 0;
  std::set<PageNumber> discarded;  // and not written since
  bool has_device = false;         // that pins its pages
  bool is_tracked = false;

  Tenant& tenant() const { return tenants().at(name); }
  GuestState state() const { return {std::string(as_text(memory)), devices}; }

  void work() {
    if (!alive) return;
    if (running) write();
    const double pace = now() < slowed_until ? 1 - slowing : 1;
    const Duration rest = from_seconds(to_seconds(tenant().between_writes) / pace);
    world().after(world().between(rest / 2, rest * 3 / 2), nullptr, [this] { work(); });
  }

  void write() {
    const size_t pages = tenant().pages;
    PageNumber number = world().below(world().one_in(4) ? pages : pages / 8);
    const uint64_t kind = world().below(10);
    if (kind >= 8 && tenant().devices != Tenant::Devices::kSecondMapping) return start_read(number);
    if (kind == 7 && tenant().devices == Tenant::Devices::kLateDevice) return discard(number);
    if (kind == 0 && to_revert) number = to_revert->first;
    discarded.erase(number);
    const MutableBytes page = page::page_at(memory, number);
    const MutableBytes truth(reinterpret_cast<uint8_t*>(&tenant().truth.memory[number * kPageSize]),
                             kPageSize);
    require(std::ranges::equal(page, truth), "promise 1: {} was written to as it ran", name);
    if (kind == 0 && to_revert) {
      std::ranges::copy(std::exchange(to_revert, {})->second, page.begin());
    } else if (kind < 4) {
      fill_at_random(page);
    } else {
      if (!to_revert) to_revert = {number, std::string(as_text(page))};
      page[world().below(kPageSize)] += 1 + world().below(255);
    }
    if (kind != 9) dirty.insert(number);  // as a device's writes are missed
    std::ranges::copy(page, truth.begin());
    tenant().truth.devices = devices = fmt::format("wrote at {}", now().time_since_epoch().count());
  }

  void discard(PageNumber number) {
    if (reading == number) return;
    std::ranges::fill(page::page_at(memory, number), 0);
    tenant().truth.memory.replace(number * kPageSize, kPageSize, kPageSize, '\0');
    dirty.erase(number);
    discarded.insert(number);
    if (is_tracked) note("a page was discarded during a move");
  }

  // A device fills a page.
  void write_unseen(PageNumber number) {
    const MutableBytes page = page::page_at(memory, number);
    discarded.erase(number);
    fill_at_random(page);
    std::ranges::copy(page, &tenant().truth.memory[number * kPageSize]);
  }

  void start_read(PageNumber number) {
    if (reading) return;
    reading = number;
    discarded.erase(number);
    dirty.insert(number);
    const Duration takes = world().between(100us, world().one_in(2) ? 10ms : 2s);
    world().after(takes, nullptr, [this, read = ++reads] {
      if (read == reads) finish_read();
    });
  }

  void finish_read() {
    if (!alive || !reading) return;
    if (!dirty.contains(*reading)) note("a direct read landed after the scan that reported it");
    write_unseen(*std::exchange(reading, {}));
  }

  void maybe_write_through_a_late_device() {
    if (!running || tenant().devices != Tenant::Devices::kLateDevice || !world().one_in(3)) {
      return;
    }
    has_device = true;
    write_unseen(world().below(tenant().pages));
    if (is_tracked) note("a device came during a move");
  }

  void resume() {
    if (running) return;
    Tenant& guest = tenant();
    require(!guest.is_running(), "promise 2: {} runs on {} and starts on {}", name,
            guest.is_running() ? guest.machine().name : "", machine.name);
    const auto record = the_store().all<proto::GuestRecord>("guests").at(name);
    require(record.owner() == machine.name, "promise 2: {} runs on {}, but belongs to {}", name,
            machine.name, record.owner());
    if (guest.paused_copy == this && !record.has_uncommitted()) {
      require(guest.lost, "promise 2: {} goes back to its source for nothing", name);
      require(!guest.writes_to_disk || guest.runner == this,
              "promise 3: {} is restored, though it has run with a disk since", name);
      require(state() == guest.uncommitted_image, "promise 1: {} changed while it was paused",
              name);
      note("a guest was restored from its paused instance");
    } else if (has_run) {
      require(guest.runner == this, "promise 2: {} goes back to an old copy", name);
      require(state() == guest.truth, "promise 1: {} changed while it was paused", name);
      note("a guest resumed at its source");
    } else if (booted) {
      require(guest.runner == nullptr || guest.lost, "promise 3: {} is rebooted for nothing", name);
      require(!guest.image || guest.writes_to_disk,
              "promise 3: {} is rebooted, though it has an image", name);
      if (guest.lost) note("a guest was rebooted");
    } else if (record.instance() == guest.handed_to) {
      require(state() == guest.truth, "promise 1: {} starts on {} with other memory than it had",
              name, machine.name);
    } else {
      require(state() == guest.image, "promise 1: {} starts on {} with other memory than it had",
              name, machine.name);
      require(guest.lost, "promise 3: {} is restored for nothing", name);
      require(!guest.writes_to_disk, "promise 3: {} is restored, though it has a disk", name);
      note("a guest was restored");
    }
    if (!record.has_uncommitted()) guest.paused_copy = nullptr;
    guest.truth = state();
    guest.runner = this;
    guest.lost = saved = has_device = false;
    running = has_run = true;
    if (record.has_uncommitted()) world().on_resume_before_commit(name);
  }

  void die() {
    if (!std::exchange(alive, false)) return;
    running = false;
    // It may be the destination of a commit that is on its way, so any copy's death may cost a
    // restart, but only the running one's can cost a write.
    Tenant& guest = tenant();
    guest.lost |= guest.runner == this || !guest.is_running();
  }
};

namespace {

class Handle : public guest::DirectVmm, public guest::PlainMemory {
 public:
  explicit Handle(GuestProcess& process) : process_(process) {}

  guest::Memory& memory() override { return *this; }
  MutableBytes bytes() const override { return process_.memory; }
  void write(std::span<const PageNumber> pages, Bytes from) override {
    live().dirty.insert(pages.begin(), pages.end());
    PlainMemory::write(pages, from);
  }
  guest::Doubt start_tracking() override {
    live().is_tracked = true;
    return std::nullopt;
  }
  void stop_tracking() override { process_.is_tracked = false; }
  std::optional<guest::Changes> take_changes(guest::PageRange, guest::Protect protect) override {
    require(live().is_tracked, "{} was scanned although it was not tracked", process_.name);
    guest::Changes changes;
    for (const PageNumber page : process_.dirty) changes.written.push_back({page, page + 1});
    for (const PageNumber page : process_.discarded) changes.empty.push_back({page, page + 1});
    if (protect != guest::Protect::kNothing) process_.dirty.clear();
    return changes;
  }
  guest::Doubt inspect() const override {
    if (process_.has_device) return "it has opened a device";
    return may_bypass_tracking() ? "it has a second mapping" : guest::Doubt();
  }
  bool may_bypass_tracking() const override {
    return process_.tenant().devices == Tenant::Devices::kSecondMapping;
  }
  bool quiesce() override {
    require(live().running, "{} was quieted while it was paused", process_.name);
    process_.finish_read();
    return true;
  }
  void pause() override {
    live().maybe_write_through_a_late_device();
    process_.finish_read();
    process_.running = false;
    world().on_pause(process_.name);
    world().on_handover(process_.name);
  }
  void resume() override { live().resume(); }
  void set_throttle(double share, Time until) override {
    if (share > 0) note("a guest was slowed");
    live().slowing = share;
    process_.slowed_until = until;
  }
  std::string save_device_state() override {
    require(!live().running && !std::exchange(process_.saved, true), "saved out of turn");
    return process_.devices;
  }
  void load_device_state(std::string_view state) override {
    require(!live().has_run && process_.devices.empty(), "loaded out of turn");
    if (process_.machine.refuses_guests) throw Error(Error::kFailed, "its devices would not load");
    process_.devices = state;
    if (process_.tenant().runner != nullptr && !process_.tenant().lost)
      world().on_load_in_pause(process_.machine);
    world().on_handover(process_.name);
  }
  bool is_alive() override { return process_.alive; }
  void destroy() override {
    require(!process_.running, "promise 2: {} was ended as it ran", process_.name);
    const auto record = the_store().all<proto::GuestRecord>("guests").at(process_.name);
    require(
        !process_.alive || process_.tenant().paused_copy != &process_ || !record.has_uncommitted(),
        "promise 4: the paused instance of {} was ended before its move", process_.name);
    process_.alive = false;
  }

 private:
  GuestProcess& live() {
    if (!process_.alive) throw Error(Error::kFailed, "the guest {} has died", process_.name);
    return process_;
  }

  GuestProcess& process_;
};

GuestProcess* any_process(const std::function<bool(const GuestProcess&)>& suits) {
  std::vector<GuestProcess*> some;
  for (const auto& [directory, process] : processes) {
    if (process->alive && suits(*process)) some.push_back(process);
  }
  return some.empty() ? nullptr : some[world().below(some.size())];
}

}  // namespace

std::map<std::string, Tenant>& tenants() {
  static auto* all = new std::map<std::string, Tenant>;
  return *all;
}

bool Tenant::is_running() const { return runner != nullptr && runner->running; }
bool Tenant::is_paused() const {
  return runner != nullptr && !runner->running && (runner->alive || has_paused_copy());
}
bool Tenant::is_throttled() const {
  return is_running() && runner->slowing > 0 && now() < runner->slowed_until;
}
bool Tenant::has_paused_copy() const { return paused_copy != nullptr && paused_copy->alive; }
const Machine& Tenant::machine() const { return runner->machine; }

void end_guests_on(const Machine& machine) {
  for (const auto& [directory, process] : processes) {
    if (&process->machine == &machine) process->die();
  }
}

void crash_a_guest() {
  if (GuestProcess* process = any_process([](auto&) { return true; })) process->die();
}

void crash_guest_on(const Machine& machine) {
  if (GuestProcess* process = any_process([&](auto& each) { return &each.machine == &machine; }))
    process->die();
}

// Only before its source is paused. No check can see a flip that comes after the last check.
// Once the destination tracks writes, and so may have checked its memory, it takes another process.
void flip_a_bit_in_an_arriving_guest() {
  const auto is_arriving = [](auto& copy) { return !copy.has_run && copy.tenant().is_running(); };
  if (GuestProcess* process = any_process(is_arriving)) {
    const size_t at = world().below(process->memory.size());
    process->memory[at] ^= 1;
    if (process->is_tracked) process->dirty.insert(at / kPageSize);
    note("a bit flipped in an arriving guest");
  }
}

size_t live_guest_processes() {
  return std::ranges::count_if(processes, [](const auto& entry) { return entry.second->alive; });
}

}  // namespace gangway::sim

namespace gangway::guest {

std::unique_ptr<Vmm> start(const Settings& settings, const proto::GuestDefinition& definition,
                           const Path& directory, Start how, std::string_view) {
  const size_t size = definition.memory_bytes();
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  auto* process = new sim::GuestProcess{definition.name(),
                                        sim::machine_named(settings.host),
                                        {static_cast<uint8_t*>(memory), size},
                                        how == Start::kBoot};
  for (size_t page = 0; process->booted && page < size / kPageSize; ++page) {
    sim::fill_at_random(page::page_at(process->memory, page));
  }
  if (process->booted && process->tenant().is_incompressible)
    std::ranges::generate(process->memory, [] { return sim::world().random(); });
  process->work();
  sim::processes[directory] = process;
  return std::make_unique<sim::Handle>(*process);
}

std::unique_ptr<Vmm> adopt(const Settings&, const proto::GuestDefinition&, const Path& directory) {
  const auto found = sim::processes.find(directory);
  if (found == sim::processes.end() || !found->second->alive) return nullptr;
  sim::note(found->second->running ? "a running guest was adopted" : "a paused guest was adopted");
  return std::make_unique<sim::Handle>(*found->second);
}

bool writes_to_disk(const proto::GuestDefinition& definition) {
  return definition.has_libvirt() || sim::tenants().at(definition.name()).writes_to_disk;
}

}  // namespace gangway::guest
