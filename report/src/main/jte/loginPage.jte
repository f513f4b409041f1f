@import isofarm.report.html.PageMode
@import java.util.List
@param PageMode mode
@param String message
@template.layout(mode = mode, title = "Log in", parents = List.of(), body = @`
  <form method="post" class="card">
    <label for="token">Paste the content of <code>read.token</code> from the cluster's configuration directory, or of <code>triage.token</code> to edit groups.</label>
    <input id="token" name="token" type="password" autocomplete="current-password" required autofocus>
    <button>Log in</button>
  </form>
  @if(!message.isEmpty())
    <p class="verdict anomaly" role="alert">${message}</p>
  @endif
`)
