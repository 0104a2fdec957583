#include "vault/vault.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

namespace gangway::vault {
namespace {

bool is_gang_id(const std::string& gang) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-'; };
  return !gang.empty() && gang.size() <= 64 && std::ranges::all_of(gang, plain);
}

bool make_directory(const Path& directory) {
  std::error_code failure;
  if (std::filesystem::create_directories(directory, failure)) {
    sync_directory(directory.parent_path());
  }
  return !failure;
}

std::shared_ptr<Log> with_key_of(const proto::Image& image, std::shared_ptr<Log> log) {
  if (!image.key().empty()) log->set_key(image.key());
  return log;
}

}  // namespace

Vault::Vault(Path directory) : directory_(std::move(directory)) {
  // A host whose disk is empty and full must still say that it has booted, and run guests.
  if (!make_directory(directory_)) {
    spdlog::warn("cannot make {}; until then this host stores nothing", directory_.string());
    spawn("making the vault", [directory = directory_]() -> Task<> {
      while (!make_directory(directory)) co_await sleep(500ms);
    });
    return;
  }
  for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
    const Path name = entry.path().stem();
    const std::string id_text = name.extension();
    LogId id = 0;
    if (entry.path().extension() == ".log" && id_text.size() == 17 && is_gang_id(name.stem())) {
      std::from_chars(id_text.data() + 1, id_text.data() + id_text.size(), id, 16);
      log(name.stem(), id);
    }
  }
}

Task<> Vault::unlock(std::string gang, std::function<Task<Secrets>()> get) {
  if (secrets_.contains(gang)) co_return;
  const Semaphore::Permit permit = co_await unlocking_.acquire();
  if (secrets_.contains(gang)) co_return;
  secrets_.emplace(gang, co_await get());
  for (const auto& [name, log] : logs_) derive_key(*log);
}

// A key that came with an image is kept: that log may have been written in another rack.
void Vault::derive_key(Log& log) const {
  const auto secrets = secrets_.find(log.gang());
  if (log.key().cipher || secrets == secrets_.end()) return;
  log.set_key(secrets->second(log.id()));
}

std::shared_ptr<Log> Vault::log(const std::string& gang, LogId id) {
  check_on_loop();
  if (!is_gang_id(gang)) throw Error(Error::kInvalid, "\"{:.64}\" is not a drain's id", gang);
  std::shared_ptr<Log>& log = logs_[{gang, id}];
  if (!log) {
    log = std::make_shared<Log>(directory_ / fmt::format("{}.{:016x}.log", gang, id), gang, id,
                                activity_);
    derive_key(*log);
  }
  return log;
}

std::shared_ptr<Log> Vault::find(const std::string& gang, LogId id) const {
  const auto log = logs_.find({gang, id});
  if (log == logs_.end()) throw Error(Error::kNotFound, "the vault has no log {:016x}", id);
  return log->second;
}

std::shared_ptr<Log> Vault::log(const proto::Image& image) {
  return with_key_of(image, log(image.gang(), image.log()));
}

std::shared_ptr<Log> Vault::find(const proto::Image& image) const {
  return with_key_of(image, find(image.gang(), image.log()));
}

std::vector<std::shared_ptr<Log>> Vault::logs() const {
  std::vector<std::shared_ptr<Log>> all;
  all.reserve(logs_.size());
  for (const auto& [name, log] : logs_) all.push_back(log);
  return all;
}

Task<> Vault::remove(std::shared_ptr<Log> log) {
  co_await log->remove();
  logs_.erase({log->gang(), log->id()});
  const auto is_of_gang = [&](const auto& other) { return other.first.first == log->gang(); };
  if (std::ranges::none_of(logs_, is_of_gang)) secrets_.erase(log->gang());
}

uint64_t Vault::free_bytes() const {
  if (std::ranges::any_of(logs_, [](const auto& log) { return log.second->is_disk_full(); })) {
    return 0;
  }
  std::error_code failure;
  const auto space = std::filesystem::space(directory_, failure);
  return failure ? 0 : space.available;
}

}  // namespace gangway::vault
