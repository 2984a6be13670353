#include "ledger/ledger.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <future>

#include "base/check.h"
#include "base/convert.h"
#include "base/digest.h"
#include "base/dtypes.h"
#include "base/parallel.h"
#include "base/try.h"

namespace headwater {
namespace {

// Parsing is most of a long replay, so it is spread over threads.
class ParsedBatch {
 public:
  static constexpr std::size_t kThreads = 4;
  static constexpr std::size_t kPartEntries = 1024;
  struct Parsed {
    proto::Manifest* manifest = nullptr;  // Null if it is malformed.
    Digest digest;
    Status understood;
  };

  // At most kThreads * kPartEntries.
  explicit ParsedBatch(std::span<const std::string> stored) : parsed_(stored.size()) {
    ParallelFor(kThreads, (stored.size() + kPartEntries - 1) / kPartEntries, [&](std::size_t part) {
      const std::size_t end = std::min(stored.size(), (part + 1) * kPartEntries);
      for (std::size_t at = part * kPartEntries; at < end; ++at) {
        auto* manifest = google::protobuf::Arena::CreateMessage<proto::Manifest>(&arenas_.at(part));
        if (!manifest->ParseFromString(stored[at])) return;
        parsed_[at] = {manifest, DigestOf(AsBytes(stored[at])), CheckUnderstood(*manifest)};
      }
    });
  }

  [[nodiscard]] const std::vector<Parsed>& entries() const { return parsed_; }

 private:
  std::array<google::protobuf::Arena, kThreads> arenas_;
  std::vector<Parsed> parsed_;
};

template <typename T>
T OrExit(Result<T> read) {
  if (read.ok()) return *std::move(read);
  spdlog::critical("{}", read.error().message);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

Status Ledger::Load(std::span<const std::string> manifests, ManifestSource source) {
  source_ = std::move(source);
  const auto parse_from = [manifests](std::size_t first) {
    return std::make_unique<ParsedBatch>(manifests.subspan(
        first,
        std::min(manifests.size() - first, ParsedBatch::kThreads * ParsedBatch::kPartEntries)));
  };
  LedgerTip trial = tip();
  std::future<std::unique_ptr<ParsedBatch>> next;  // Parsed while the one before it is taken.
  for (std::size_t taken = 0; taken < manifests.size();) {
    const std::unique_ptr<ParsedBatch> batch = next.valid() ? next.get() : parse_from(0);
    if (const std::size_t end = taken + batch->entries().size(); end < manifests.size()) {
      next = std::async(std::launch::async, parse_from, end);
    }
    for (const auto& [manifest, digest, understood] : batch->entries()) {
      if (manifest == nullptr) return Error{ErrorCode::kCorrupt, "it is malformed"};
      HW_TRY(understood);
      HW_TRY(trial.Take(*manifest, digest));
      Take(*manifest, manifests[taken++], digest);
    }
  }
  return {};
}

Status Ledger::Admits(const proto::Manifest& manifest) const {
  const Result<LedgerTip> next = tip().After(manifest, Digest());
  return next.ok() ? Status() : next.error();
}

void Ledger::Append(const proto::Manifest& manifest, const std::string& bytes) {
  Take(manifest, bytes, DigestOf(AsBytes(bytes)));
}

void Ledger::Take(const proto::Manifest& manifest, const std::string& bytes, const Digest& digest) {
  state_.Take(manifest, digest);
  if (manifest.has_model() || manifest.has_constants()) TakeModel();
  recent_.push_back({bytes, progress()});
  if (manifest.has_payload()) recent_.back().version = manifest.version();
  if (size() > packed_entries()) {
    const Entry& older = *InMemory(size() - packed_entries());
    if (older.version && IsLandmark(*older.version)) landmarks_[size() - packed_entries()] = older;
  }
  if (source_ && recent_.size() > chapter_entries()) recent_.pop_front();
  if (size() % chapter_entries() == 0) MakeSnapshot();
}

void Ledger::TakeModel() {
  if (!version()) return;
  if (!layout_) layout_ = std::make_shared<const Layout>(*Layout::Of(FromProto(state_.model)));
  constants_ =
      ConstantsOf(TakesConstants() ? FromProto(state_.later_constants) : layout_->tensors());
}

bool Ledger::IsLandmark(std::uint64_t version) const {
  return version == 0 || version + 1 == tip().versions || tip().kept->contains(version) ||
         std::ranges::binary_search(restores(), version);
}

std::vector<TensorSpec> Ledger::TensorsToExport() const {
  std::vector<TensorSpec> tensors = layout_->tensors();
  if (state_.fp32_tensors <= CountFp32(tensors)) return tensors;
  for (TensorSpec& tensor : tensors) {
    if (!tensor.buffer && tensor.dtype != DType::kInt64) tensor.dtype = DType::kFloat32;
  }
  return tensors;
}

std::uint64_t Ledger::size() const { return tip().size; }

Digest Ledger::head() const { return tip().head; }

const Ledger::Entry* Ledger::InMemory(LedgerIndex index) const {
  HW_CHECK(index >= 1 && index <= size());
  if (size() - index < recent_.size()) return &recent_[recent_.size() - 1 - (size() - index)];
  const auto landmark = landmarks_.find(index);
  return landmark == landmarks_.end() ? nullptr : &landmark->second;
}

Result<std::string> Ledger::ReadBytes(LedgerIndex index) const {
  if (const Entry* entry = InMemory(index)) return entry->manifest;
  const std::uint64_t chapter = ChapterOf(index);
  const std::uint64_t place = (index - 1) % chapter_entries();
  const bool lacked = lacked_.contains(chapter);
  if (std::exchange(cached_chapter_, chapter) != chapter ||
      (cached_[place].empty() && !lacked && unreadable_.empty()))
    cached_ = ReadChapter(chapter);
  if (!cached_[place].empty()) return cached_[place];
  unreadable_.insert(index);
  if (lacked) {
    return Error{ErrorCode::kUnavailable,
                 "this hub is still fetching entry " + std::to_string(index) + " of the ledger"};
  }
  return Error{
      ErrorCode::kCorrupt,
      "entry " + std::to_string(index) +
          " of the ledger is damaged on this hub's disk, until it is repaired from the others"};
}

Result<proto::Manifest> Ledger::Read(LedgerIndex index) const {
  const Result<std::string> bytes = ReadBytes(index);
  HW_TRY(bytes);
  proto::Manifest manifest;
  HW_CHECK(manifest.ParseFromString(*bytes));
  return manifest;
}

proto::Manifest Ledger::at(LedgerIndex index) const { return OrExit(Read(index)); }

Digest Ledger::DigestAt(LedgerIndex index) const {
  return DigestOf(AsBytes(OrExit(ReadBytes(index))));
}

Result<std::optional<Attestation>> Ledger::FindAttested(VersionNumber version) const {
  const auto in = [version](const LedgerState::Attested& attested) -> std::optional<Attestation> {
    if (!attested.contains(version)) return std::nullopt;
    const auto& [weights, momentum] = attested.at(version);
    return Attestation{{version, weights}, momentum};
  };
  if (version >= state_.attested_from || in(state_.attested)) return in(state_.attested);
  const auto after = std::ranges::upper_bound(state_.chapters, version.value(), {},
                                              &LedgerState::Chapter::attested_before);
  const std::uint64_t chapter = after - state_.chapters.begin() - 1;
  if (searched_chapter_ == chapter) return in(attested_there_);
  attested_there_.clear();
  Status read;
  for (std::uint64_t place = 1; place <= chapter_entries(); ++place) {
    const Result<proto::Manifest> manifest = Read(chapter * chapter_entries() + place);
    if (!manifest.ok()) {
      read = manifest.error();
      continue;
    }
    TakeAttested(*manifest, attested_there_);
  }
  searched_chapter_ = read.ok() ? std::optional(chapter) : std::nullopt;
  if (!in(attested_there_)) HW_TRY(read);
  return in(attested_there_);
}

std::optional<Attestation> Ledger::AttestationAt(VersionNumber version) const {
  const Result<std::optional<Attestation>> found = FindAttested(version);
  return found.ok() ? *found : std::nullopt;
}

std::optional<Digest> Ledger::Attested(VersionNumber version) const {
  const std::optional<Attestation> found = AttestationAt(version);
  return found ? std::optional(found->version.digest) : std::nullopt;
}

std::optional<VersionNumber> Ledger::version() const {
  if (tip().versions == 0) return std::nullopt;
  return tip().versions - 1;
}

std::shared_ptr<const Layout> Ledger::layout() const { return layout_; }

LedgerIndex Ledger::IndexOf(VersionNumber version) const { return state_.IndexOf(version); }

Result<LedgerIndex> Ledger::IndexOf(const DeltaId& delta) const {
  if (const Verdict verdict = Lookup(delta);
      verdict == Verdict::kPending || verdict == Verdict::kRefusedClosed) {
    return LedgerIndex();
  }
  const auto& starts = state_.judged.at({delta.region, delta.incarnation});
  const auto after = std::ranges::upper_bound(starts, std::pair(delta.sequence, UINT64_MAX));
  for (LedgerIndex index = std::prev(after)->second;; ++index) {
    const auto manifest = Read(index);
    HW_TRY(manifest);
    for (const proto::Judgement& judgement : manifest->judgements()) {
      if (FromProto(judgement.delta()) == delta) return index;
    }
  }
}

Result<Progress> Ledger::ProgressAt(VersionNumber version) const {
  const std::uint64_t last = IndexOf(version);
  if (const Entry* entry = InMemory(last)) return entry->progress;
  const std::uint64_t chapter = ChapterOf(last);
  Progress progress = state_.chapters[chapter].progress_before;
  for (LedgerIndex index = chapter * chapter_entries() + 1; index <= last; ++index) {
    const Result<proto::Manifest> manifest = Read(index);
    HW_TRY(manifest);
    progress = After(progress, *manifest);
  }
  return progress;
}

proto::RunHealth Ledger::health() const {
  proto::RunHealth health = state_.health.Report(*tip().kept);
  for (const RegionId region : quarantines().Regions()) health.add_quarantined_regions(region);
  return health;
}

RegionStanding Ledger::standing(RegionId region) const {
  const auto found = tip().standings.find(region);
  return found == tip().standings.end() ? RegionStanding{} : found->second;
}

Books Ledger::books(RegionId region) const {
  return state_.books.contains(region) ? state_.books.at(region) : Books();
}

Verdict Ledger::Lookup(const DeltaId& delta) const {
  const auto books = state_.books.find(delta.region);
  return books == state_.books.end() ? Verdict::kPending : books->second.VerdictOn(delta);
}

}  // namespace headwater
