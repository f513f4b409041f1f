@import isofarm.api.report.CampaignReport
@import isofarm.api.report.CaseSummary
@import isofarm.api.report.GroupSummary
@import isofarm.report.html.Link
@import isofarm.report.html.PageMode
@import isofarm.report.table.GroupRow
@import isofarm.report.table.ReportPaths
@import java.util.List
@param PageMode mode
@param GroupRow row
@param CampaignReport report
@param List<Link> parents
!{GroupSummary group = row.group();}
!{boolean isSplittable = mode == PageMode.EDITABLE && row.cases().size() > 1;}
@template.layout(mode = mode, title = group.id(), parents = parents, body = @`
  <section class="card">
    <header><h3>${group.title()}</h3><span class="badge ${row.describeStatus()}">${row.describeStatus()}</span></header>
    @template.facts(facts = row.listFacts())
    @template.note(text = group.note())
  </section>
  <p class="verdict anomaly preformatted" id="edit-error" hidden></p>
  <form method="post" class="card" id="split">
    <ul class="members">
      @for(CaseSummary summary : row.cases())
        !{Link link = Link.forCase(summary);}
        <li id="member-${summary.id()}">
          @if(isSplittable)
            <input type="checkbox" name="case" value="${summary.id()}" aria-label="Select ${summary.id()}">
          @endif
          <a href="../${link.path()}">${link.text()}</a>
        </li>
      @endfor
      @for(String id : group.pendingIds())
        <li><a href="../${ReportPaths.getPendingPage(id)}">${id}: pending</a></li>
      @endfor
    </ul>
    @if(isSplittable)
      <button name="command" value="split">Move the selected cases to a new group</button>
    @endif
  </form>
  @if(mode == PageMode.EDITABLE)
    <form method="post" class="card" id="annotate">
      <input type="hidden" name="expected_note" value="${group.note()}">
      <label for="note">Note</label>
      <textarea id="note" name="note" rows="3">${group.note()}</textarea>
      <button name="command" value="annotate">Save the note</button>
    </form>
    <form method="post" class="card" id="mute">
      <button name="command" value="${group.muted() ? "unmute" : "mute"}">${group.muted() ? "Unmute" : "Mute"}</button>
      <span class="muted">A muted group is reported and retested, but does not affect exit codes.</span>
    </form>
    @if(report.groups().size() > 1)
      <form method="post" class="card" id="merge" data-confirm="Merge ${group.id()} into the chosen group? Its future cases will go there too.">
        <label for="target">Move this group's present and future cases into</label>
        <select id="target" name="target" required>
          <option value="">Choose a group</option>
          @for(GroupSummary other : report.groups())
            @if(!other.id().equals(group.id()) && !other.provisional())
              <option value="${other.id()}">${other.id()}: ${other.title()}</option>
            @endif
          @endfor
        </select>
        <button name="command" value="merge">Merge</button>
      </form>
    @endif
  @elseif(mode == PageMode.READ_ONLY)
    <p class="muted">To mute, annotate, merge or split this group, log in with the triage token.</p>
  @else
    <p class="muted">To mute, annotate, merge or split this group, use the dashboard or <code>isofarm group</code>. For a report of <code>isofarm run</code>: <code>isofarm group mute ${group.id()} --out .</code></p>
  @endif
`)
