#include "page/digest.h"

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <xxhash.h>

#include <algorithm>

#include "base/crypto_library.h"
#include "base/error.h"

namespace gangway::page {
namespace {

using Manager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;
using Key = std::array<uint64_t, 2>;

// Null on a processor that libipsec-mb has no code for. OpenSSL then does the work.
//
// Without AVX-512, two lanes of SHA instructions are faster than the eight of AVX2 that the library
// would choose (journal/transfer.md). Only its code for SSE has them.
Manager make_sha_manager() {
  if (ipsec_functions() == nullptr) return {nullptr, free_mb_mgr};
  Manager manager(alloc_mb_mgr(0), free_mb_mgr);
  GANGWAY_CHECK(manager != nullptr);
  if ((ipsec_functions()->features & IMB_FEATURE_SHANI) != 0 &&
      !__builtin_cpu_supports("avx512f")) {
    init_mb_mgr_sse(manager.get());
  } else {
    init_mb_mgr_auto(manager.get(), nullptr);
  }
  return manager;
}

using Words = uint32_t __attribute__((vector_size(64)));
using Products = uint64_t __attribute__((vector_size(64)));
constexpr size_t kSums = 4;
using Sums = std::array<uint64_t, kSums>;
using SumKey = std::array<Words, kPageSize / sizeof(Words) + kSums - 1>;

// Shortens a page by NH, as UMAC and Adiantum do: it adds the key to the page, word by word, and
// sums the products of the pairs of words. Two different pages have one sum with a chance of 2^-32.
// Each further sum shifts the key, and all four agree with a chance of 2^-128.
#if !__has_feature(thread_sanitizer)  // it crashes in the resolver, which runs before its set-up
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
Sums shorten(const uint8_t* page, const SumKey& key) {
  std::array<Products, kSums> lanes{};
  for (size_t at = 0; at < kPageSize / sizeof(Words); ++at) {
    Words words;
    std::memcpy(&words, page + at * sizeof words, sizeof words);
    for (size_t i = 0; i < kSums; ++i) {
      const auto pairs = __builtin_bit_cast(Products, words + key[at + i]);
      lanes[i] += (pairs & UINT32_MAX) * (pairs >> 32);
    }
  }
  Sums sums;
  for (size_t i = 0; i < kSums; ++i) sums[i] = __builtin_reduce_add(lanes[i]);
  return sums;
}

// The tag is GHASH under a random key: without the key, nobody can find two pages with one tag.
// Where the processor allows it, the page is shortened first, which is as safe and much faster
// (journal/cpu.md).
class Tagger {
 public:
  Tagger() {
    GANGWAY_CHECK(RAND_bytes(bytes_of(sum_key_).data(), sizeof sum_key_) == 1);
    if (manager_ != nullptr) {
      IMB_GHASH_PRE(manager_, key_.data(), &expanded_key_);
    } else {
      mask_ = gmac(std::array<uint8_t, kPageSize>{}.data());
    }
  }

  Tag operator()(const uint8_t* page) const {
    if (manager_ == nullptr) {
      const Tag masked = gmac(page);
      return {masked.low ^ mask_.low, masked.high ^ mask_.high};
    }
    Tag tag;
    if (can_shorten_) {
      const Sums sums = shorten(page, sum_key_);
      IMB_GHASH(manager_, &expanded_key_, sums.data(), sizeof sums, &tag, sizeof tag);
    } else {
      IMB_GHASH(manager_, &expanded_key_, page, kPageSize, &tag, sizeof tag);
    }
    return tag;
  }

 private:
  // GHASH plus a constant, which is the GMAC of the page of zeros.
  Tag gmac(const uint8_t* page) const {
    thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    const std::array<uint8_t, 12> nonce{};
    int size = 0;
    Tag tag;
    GANGWAY_CHECK(EVP_EncryptInit(cipher.get(), EVP_aes_128_gcm(),
                                  reinterpret_cast<const uint8_t*>(key_.data()), nonce.data()) &&
                  EVP_EncryptUpdate(cipher.get(), nullptr, &size, page, kPageSize) &&
                  EVP_EncryptFinal_ex(cipher.get(), nullptr, &size) &&
                  EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, sizeof tag, &tag));
    return tag;
  }

  const Key key_{random_id(), random_id()};
  const IMB_MGR* const manager_ = ipsec_functions();
  const bool can_shorten_ = __builtin_cpu_supports("avx2");
  alignas(Words) SumKey sum_key_{};
  Tag mask_;
  gcm_key_data expanded_key_{};
};

void submit_sha256(IMB_MGR* manager, const uint8_t* page, Digest& digest) {
  IMB_JOB* job = IMB_GET_NEXT_JOB(manager);
  *job = {};
  job->cipher_mode = IMB_CIPHER_NULL;
  job->cipher_direction = IMB_DIR_ENCRYPT;
  job->chain_order = IMB_ORDER_HASH_CIPHER;
  job->hash_alg = IMB_AUTH_SHA_256;
  job->src = page;
  job->msg_len_to_hash_in_bytes = kPageSize;
  job->auth_tag_output = digest.bytes.data();
  job->auth_tag_output_len_in_bytes = digest.bytes.size();
  for (job = IMB_SUBMIT_JOB(manager); job != nullptr; job = IMB_GET_COMPLETED_JOB(manager)) {
    GANGWAY_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
}

}  // namespace

Digest sha256(Bytes bytes) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  GANGWAY_CHECK(
      EVP_Digest(bytes.data(), bytes.size(), digest.bytes.data(), nullptr, algorithm, nullptr));
  return digest;
}

Tag tag_of(const uint8_t* page) {
  static const Tagger* const tagger = new Tagger;  // outlives the pools' threads
  // A fifth of memory is zeros, and most other pages are told from those by their first bytes.
  static constexpr std::array<uint8_t, kPageSize> kZeros{};
  return std::memcmp(page, kZeros.data(), kPageSize) == 0 ? Tag{} : (*tagger)(page);
}

std::vector<Hashes> hash_pages(Bytes pages) {
  constexpr size_t kMinForLanes = 8;  // multi-buffer hashing pays only with most lanes filled
  thread_local const Manager manager = make_sha_manager();
  std::vector<Hashes> hashes(pages.size() / kPageSize);
  const bool in_lanes = manager && hashes.size() >= kMinForLanes;
  for (size_t i = 0; i < hashes.size(); ++i) {
    const Bytes page = pages.subspan(i * kPageSize, kPageSize);
    hashes[i].tag = tag_of(page.data());
    if (hashes[i].tag == Tag{}) continue;
    if (in_lanes) {
      submit_sha256(manager.get(), page.data(), hashes[i].digest);
    } else {
      hashes[i].digest = sha256(page);
    }
  }
  while (const IMB_JOB* job = in_lanes ? IMB_FLUSH_JOB(manager.get()) : nullptr) {
    GANGWAY_CHECK(job->status == IMB_STATUS_COMPLETED);
  }
  return hashes;
}

Fingerprinter::Fingerprinter(uint64_t gang_secret, uint32_t fingerprint_bytes,
                             std::string_view isolated_tenant, uint32_t attempt)
    : Fingerprinter(hash_text(fmt::format("{}/{}", attempt, isolated_tenant), gang_secret),
                    fingerprint_bytes) {}

Fingerprinter::Fingerprinter(uint64_t seed, uint32_t fingerprint_bytes)
    : seed_(seed),
      mask_(~uint64_t{0} >> (64 - 8 * std::clamp(fingerprint_bytes, 1U, 8U))),
      mark_(hash_text("", seed) & ~mask_) {}

Fingerprinter Fingerprinter::keyed(uint64_t tenant_secret) const {
  const std::string text = fmt::format("{:016x} {:016x}", tenant_secret, seed_);
  Fingerprinter result = *this;
  result.key_ = load<uint64_t>(sha256(as_bytes(text)).bytes.data());
  return result;
}

Fingerprint Fingerprinter::operator()(const Digest& digest) const {
  return completed(
      std::max<Fingerprint>(1, XXH3_64bits_withSeed(&digest, sizeof digest, key_) & mask_));
}

uint64_t hash_text(std::string_view text, uint64_t seed) {
  return XXH3_64bits_withSeed(text.data(), text.size(), seed);
}

}  // namespace gangway::page
