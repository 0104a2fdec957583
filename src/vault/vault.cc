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

std::shared_ptr<Log> Vault::log(const std::string& gang, LogId id) {
  if (!is_gang_id(gang)) throw Error(Error::kInvalid, "\"{:.64}\" is not a drain's id", gang);
  std::shared_ptr<Log>& log = logs_[{gang, id}];
  if (!log)
    log = std::make_shared<Log>(directory_ / fmt::format("{}.{:016x}.log", gang, id), gang, id);
  return log;
}

std::shared_ptr<Log> Vault::find(const std::string& gang, LogId id) const {
  const auto log = logs_.find({gang, id});
  if (log == logs_.end()) throw Error(Error::kNotFound, "the vault has no log {:016x}", id);
  return log->second;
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
}

uint64_t Vault::free_bytes() const {
  std::error_code failure;
  const auto space = std::filesystem::space(directory_, failure);
  return failure ? 0 : space.available;
}

LogId Vault::id_for(uint64_t key) {
  return load<LogId>(page::sha256(as_bytes(std::to_string(key))).bytes.data());
}

}  // namespace gangway::vault
