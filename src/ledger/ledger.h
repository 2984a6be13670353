// The chain of chosen manifests, and what follows from it: versions, incarnations and verdicts.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/layout.h"
#include "headwater/result.h"
#include "headwater/types.h"
#include "ledger/attestation.h"
#include "ledger/ledger_state.h"

namespace headwater {

// For one thread, const calls too.
class Ledger {
 public:
  // So many stay in memory.
  static constexpr std::uint64_t kRecentEntries = kChapterEntries;

  Ledger() = default;
  // For tests, which need short chapters.
  explicit Ledger(std::uint64_t chapter_entries) { state_.chapter_entries = chapter_entries; }

  // Adds manifests, up to the first that may not come next. Given a `source`, which must hold each
  // manifest before it is appended, only the recent ones stay in memory.
  Status Load(std::span<const std::string> manifests, ManifestSource source = {});
  // Fills an empty ledger from a disk's snapshot and the entries after it.
  Status Resume(const JournalContents& contents);

  // Whether `manifest` may come next: its index, parent and version follow on, each region's
  // judgements are its open incarnation's next sequences, and each grant adds 1. Fails with
  // kRefused only as CheckUnderstood does.
  [[nodiscard]] Status Admits(const proto::Manifest& manifest) const;
  // Requires Admits. Only the manifest's author may leave out its `bytes`.
  void Append(const proto::Manifest& manifest, const std::string& bytes);
  void Append(const proto::Manifest& manifest) { Append(manifest, manifest.SerializeAsString()); }

  // The newest snapshot, which is of the last whole chapter's end. Empty before the first.
  [[nodiscard]] const LedgerSnapshot& snapshot() const { return snapshot_; }
  // Stores the snapshot and the chapters before it, if that is due. A failure costs only the next
  // start some time, and a later call goes on from there.
  Status File(LedgerShelf& shelf);
  // Goes on from a longer ledger's snapshot, once that is stored. It then lacks the chapters
  // between. Fails with kInvalid if this program can't read the snapshot.
  Status SkipTo(const std::string& snapshot, LedgerShelf& shelf);
  // Stores a chapter that it lacks. Fails with kInvalid if those are not its entries.
  Status Fill(std::uint64_t chapter, std::span<const std::string> entries, LedgerShelf& shelf);
  [[nodiscard]] const std::set<std::uint64_t>& lacked_chapters() const { return lacked_; }
  [[nodiscard]] std::uint64_t chapter_entries() const { return state_.chapter_entries; }
  [[nodiscard]] std::uint64_t ChapterOf(LedgerIndex index) const { return state_.ChapterOf(index); }
  // For one before the snapshot. The entries that it can't read are empty.
  [[nodiscard]] std::vector<std::string> ReadChapter(std::uint64_t chapter) const;

  [[nodiscard]] const LedgerTip& tip() const { return state_.tip; }
  [[nodiscard]] std::uint64_t size() const;  // Also the last index.
  [[nodiscard]] Digest head() const;         // The last manifest's digest. Zero if there is none.
  // The first manifest's digest, which names the history: it holds random nonces. Zero if none.
  [[nodiscard]] Digest origin() const { return state_.origin; }
  // Fails if an old manifest is damaged on the disk, or in a chapter that it lacks. The hub then
  // fetches that manifest, so a later call may succeed.
  [[nodiscard]] Result<proto::Manifest> Read(LedgerIndex index) const;
  [[nodiscard]] Result<std::string> ReadBytes(LedgerIndex index) const;
  // Both end the process if Read fails. The newest manifest and the newest version's are in memory.
  [[nodiscard]] proto::Manifest at(LedgerIndex index) const;
  [[nodiscard]] Digest DigestAt(LedgerIndex index) const;

  // The indexes that have failed to be read since this was last asked.
  [[nodiscard]] std::set<std::uint64_t> TakeUnreadable() const {
    return std::exchange(unreadable_, {});
  }

  // What a majority computed, if a manifest has recorded it. Fails as Read does.
  [[nodiscard]] Result<std::optional<Attestation>> FindAttested(VersionNumber version) const;
  // The same, for callers that can do without it or ask again.
  [[nodiscard]] std::optional<Attestation> AttestationAt(VersionNumber version) const;
  // Its digest of the weights.
  [[nodiscard]] std::optional<Digest> Attested(VersionNumber version) const;

  // The newest version's number, and the model's layout. Empty before version 0.
  [[nodiscard]] std::optional<VersionNumber> version() const;
  [[nodiscard]] std::shared_ptr<const Layout> layout() const;
  // The tensors with fingerprints: version 0's, or else all that later manifests brought.
  [[nodiscard]] const std::vector<TensorSpec>& constants() const { return constants_; }
  [[nodiscard]] bool TakesConstants() const {
    return layout_ && layout_->tensors().back().fingerprint.empty();
  }
  // The layout's tensors, with every float parameter as fp32 once a site has more such than the
  // first had. Requires version 0.
  [[nodiscard]] std::vector<TensorSpec> TensorsToExport() const;
  // The index of the manifest that made `version`.
  [[nodiscard]] LedgerIndex IndexOf(VersionNumber version) const;
  // The run's progress at that version, which fails as Read does, and at the newest.
  [[nodiscard]] Result<Progress> ProgressAt(VersionNumber version) const;
  [[nodiscard]] Progress progress() const { return state_.progress; }
  // Its `changed_at` is zero until a manifest has set one.
  [[nodiscard]] const proto::Recipe& recipe() const { return state_.recipe; }
  [[nodiscard]] proto::RunHealth health() const;
  [[nodiscard]] std::uint64_t loss_accepted_at() const { return state_.health.accepted_at(); }
  [[nodiscard]] const Evaluations& evaluations() const { return state_.health.evaluations(); }
  [[nodiscard]] std::vector<Throughput> ClaimsBeside(RegionId region) const {
    return state_.health.ClaimsBeside(region);
  }

  // The versions that restores made, in order.
  [[nodiscard]] const std::vector<std::uint64_t>& restores() const { return state_.restores; }
  [[nodiscard]] const Outage& last_outage() const { return state_.last_outage; }
  [[nodiscard]] const Seating& seating() const { return state_.seating; }
  [[nodiscard]] RegionStanding standing(RegionId region) const;
  [[nodiscard]] const data::Positions& positions() const { return state_.positions; }
  [[nodiscard]] Books books(RegionId region) const;
  [[nodiscard]] const Quarantines& quarantines() const { return state_.quarantines; }
  [[nodiscard]] const std::vector<std::string>& revocations() const { return state_.revocations; }
  [[nodiscard]] const proto::Drains& drains() const { return state_.drains; }
  [[nodiscard]] Verdict Lookup(const DeltaId& delta) const;
  // The index of the manifest that judged `delta`. Zero if none did.
  [[nodiscard]] Result<LedgerIndex> IndexOf(const DeltaId& delta) const;

 private:
  struct Entry {
    std::string manifest;  // Serialized, which takes a fraction of the memory.
    Progress progress;
    std::optional<std::uint64_t> version;

    friend HW_FIELDS(Entry, a, b, c);
  };

  void Take(const proto::Manifest& manifest, const std::string& bytes, const Digest& digest);
  void TakeModel();
  [[nodiscard]] const Entry* InMemory(LedgerIndex index) const;
  [[nodiscard]] bool IsLandmark(std::uint64_t version) const;
  // How many of the recent entries a snapshot has.
  [[nodiscard]] std::uint64_t packed_entries() const { return (chapter_entries() + 7) / 8; }
  void MakeSnapshot();
  Status TakeSnapshot(const std::string& snapshot);
  [[nodiscard]] bool IsChapter(std::uint64_t chapter, std::span<const std::string> entries) const;

  LedgerState state_;
  std::deque<Entry> recent_;
  // By index, the older entries that every start needs: those of version 0, of restores, of kept
  // versions and of the newest.
  std::map<std::uint64_t, Entry> landmarks_;
  std::shared_ptr<const Layout> layout_;
  std::vector<TensorSpec> constants_;

  ManifestSource source_;
  LedgerSnapshot snapshot_;
  std::uint64_t filed_chapters_ = 0;  // Those before this are on the shelf, or lacked.
  std::uint64_t filed_snapshot_ = 0;  // Its index.
  std::set<std::uint64_t> lacked_;

  mutable std::optional<std::uint64_t> cached_chapter_;
  mutable std::vector<std::string> cached_;
  mutable std::optional<std::uint64_t> searched_chapter_;
  mutable LedgerState::Attested attested_there_;
  mutable std::set<std::uint64_t> unreadable_;
};

}  // namespace headwater
